# Footage has no camera after the loss of the policy

**Found.** The tester of the archive's fixes followed the procedure for a lost policy. The take-over succeeded, but a camera that
was added after the backup answered 404. Its objects stayed, and its holds could not be entered again.

**Cause.** In the bucket, only the policy has the camera rows.

**Fix.** The take-over adds a placeholder for each camera that has an object, and neither a row nor a tombstone. Its group has no
retention period, so nothing expires by a guess.

**Test.** `TestArchivedFootageHasACameraAfterTheLossOfThePolicy`.
