# C14: an export whose node was killed looked finished

- **Found by** the clients tester.
- **Symptom:** After SIGKILL the log had only `footage.export`.
- **Cause:** Only the request's handler recorded a failure.
- **Fix:** An export is a viewing, so it is `unfinished` until it ends. At its start a node records `footage.export_fail` for those that its
  earlier processes left open.
- **Test:** `TestExportOfAKilledNodeIsAuditedAsFailed`.
- **Cost and limits:** One more record for each camera, and one read of all export events at each start. The export of a node that never
  returns stays `unfinished`. A crash in the milliseconds after the last byte records a failure of a complete export.
