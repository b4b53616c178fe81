# R4, C8: a signed export silently omitted events

- **Found by** the record and clients testers.
- **Symptom:** A cut-off node signed a manifest with no gap that lacked a bookmark, and a report that called an acknowledged alert
  unacknowledged.
- **Cause:** The handler discarded the list of nodes that had not answered.
- **Fix:** The manifest, the report and the event list name those nodes. With two of them, or without a quorum, the event track is
  `unavailable`. The report then claims no missing acknowledgement.
- **Test:** `TestMinorityOfTwoNodes`, `TestExportWithSilentNodesNamesThemAndHasNoCompleteEventTrack`.
- **Cost and limits:** One optional field of the manifest.
