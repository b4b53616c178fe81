# AA4: a placeholder won over the real camera on a returning disk

- **Found by** the third tester of the archive's fixes.
- **Symptom:** After a lost policy and a take-over, an old data directory brought back a hold, but not the name and group of its camera.
- **Cause:** The placeholder is a change after the restore, so it won the conflict.
- **Fix:** `MergeCameras` takes the disk's row unless the placeholder was renamed or moved.
- **Test:** `TestCameraOnAReturningDiskReplacesOnlyAnUneditedPlaceholder`.
