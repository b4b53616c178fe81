# The key of a placeholder camera cannot be rotated (open)

- **Found by** the third tester of the archive's fixes.
- **Symptom:** `camera rotate` of a `recovered camera ID` said "camera does not exist".
- **Cause:** A take-over writes the placeholder's registry row, but no ownership record, which holds the key.
- **Fix:** The error, now status 409, names the cause and the remedy: add the device as a new camera. `camera revoke` and `camera delete` give the same error.
- **Open:** A rotation creates no record. Its epoch would have to exceed those of the lost record, and the merge would take its key and
  that of a returning disk for the first keys of two cameras.
- **Tests:** `TestErrorForACameraWithoutAKeyNamesTheCauseAndTheRemedy`, `TestKnownIssueKeyOfAPlaceholderCameraCanBeRotated`.
