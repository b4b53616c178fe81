# R7, S16: expired footage read `lost`, and a hold omitted a loss

- **Found by** the record and storage testers.
- **Symptom:** a later hold or group move turned deleted footage into unavailable bytes. A hold's `missing` lacked a gap that the
  timeline had.
- **Cause:** a stale catalog was judged by the present holds and groups, and the hold's shortcut ignored holes in the sequences.
- **Fix:** the catalog records when a camera's missing frames were last readable. It ignores later moves, and uses only the intact
  part of later holds. The shortcut tests for holes.
- **Failed attempt:** using only the intact part of every hold. That part can be too short, which hid real losses of held footage.
- **Cost:** one more field in the catalog file.
- **Test:** `TestLaterHoldOrMoveDoesNotMakeDeletedFootageMissing`, `TestHoldReportsFramesThatTheCameraHasLost`.
