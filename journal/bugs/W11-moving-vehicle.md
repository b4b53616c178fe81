# W11: the map opened part of a vehicle, and gave false warnings

- **Found by** a browser tester.
- **Symptom:** 6 of 16 clicks opened only some cameras. Healthy cameras were "still uploading", and one with no fix was not named.
- **Cause:** Cameras were grouped by equal coordinates, but each reports its own latest fix. An agent's backlog has the times of whole spool
  segments, so frames in flight made the whole segment look overdue.
- **Fix:** Fixes that the speed between their times explains are one vehicle. Stored times of a reported segment are no longer overdue. The
  console names connected cameras without a current fix.
- **Test:** `TestStoredPartOfAReportedSegmentIsNoPositionGap`; "a click on a moving vehicle opens all its cameras, and a search names a
  camera without a fix" in `test/browser/display.test.js`.
- **Cost and limits:** A vehicle right beside it can open too. A camera that had no fix then, and has one now, is not named.
