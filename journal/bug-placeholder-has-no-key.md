# The key of a placeholder camera cannot be rotated (open)

- **Found by** the third tester of the archive's fixes.
- **Symptom:** `camera rotate` of a `recovered camera ID` said "camera does not exist".
- **Cause:** A take-over writes the placeholder's registry row, but no ownership record, which holds the key.
- **Fix:** None was attempted. The device can be added as a new camera.
- **Test:** `TestKnownIssueKeyOfAPlaceholderCameraCanBeRotated`.
