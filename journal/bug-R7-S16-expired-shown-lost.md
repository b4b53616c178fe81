# R7, S16: expired footage read `lost`, and a hold omitted a loss

- **Found by** the record and storage testers.
- **Symptom:** a later hold or group move turned deleted footage into unavailable bytes. A hold's `missing` lacked a gap that the
  timeline had.
- **Cause:** a stale catalog was judged by the present holds and groups, and the hold's shortcut ignored holes in the sequences.
- **Fix:** the catalog uses the intact part of a hold, as the timeline does, and ignores later moves. The shortcut tests for
  holes.
- **Cost:** none.
- **Test:** `TestLaterHoldOrMoveDoesNotMakeDeletedFootageMissing`, `TestHoldReportsFramesThatTheCameraHasLost`.
