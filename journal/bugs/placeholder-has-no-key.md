# AI2: a camera that was recovered from the archive could get no key

- **Found by** the third tester of the archive's fixes, and the operator tester.
- **Symptom:** `camera rotate`, `revoke` and `delete` failed for a camera that was added after the backup. With the documented remedy, a
  newly added camera, the agent exited at its start, and its backlog could never be uploaded.
- **Cause:** A recovery writes the camera's registry row, but no ownership record, which holds the key.
- **Fix:** A rotation or revocation that finds no record creates one with a discarded key, and is repeated. The epoch starts at the highest one
  in the catalog and the archive, plus what a restore skips for the camera's age. The record has the second key generation, because a
  merge would take a first key and that of a returning disk for two cameras. A deletion asks for the revocation first.
- **Failed attempt:** An error that recommended adding the device as a new camera.
- **Cost:** Both commands fail for such a camera until a node has built its index. Its earlier devices are unknown, so the lost key counts as shared.
  As with any restore, a revocation after the backup is lost unless a disk returns.
- **Tests:** `TestCameraFromTheBucketCanBeRotatedOrRevoked`, `TestRecoveredRecordSkipsTheEpochsOfTheLostRecord`,
  `TestReturningDiskUndoesNoRotationOrRevocationOfARecoveredRecord`, `TestErrorForACameraWithoutAKeyNamesTheCauseAndTheRemedy`.
