# W5: a renamed camera's old and new names were never shown together

- **Found by** a browser tester.
- **Symptom:** The forms of the incident log had the old name, and the hold, manifest and report only the new. The Unit filter missed the
  old one.
- **Cause:** An event has the name of its time, and a hold and an export read the registry.
- **Fix:** Holds and exports list the names that a camera has had since their start, from the `camera.update` events. The log shows both
  names, and `camera_name` selects by any.
- **Test:** `TestAuditLogCoversEachAccess`; "the incident log, its hold and its Unit filter have both names of a renamed camera" in
  `test/browser/display.test.js`.
- **Cost and limits:** Each list of holds and each export reads those events. A renaming whose event was recovered from its commit has no
  old name. A former name must be typed whole.
