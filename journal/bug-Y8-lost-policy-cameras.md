# Footage has no camera after the loss of the policy

**Found.** The tester of the archive's fixes followed the procedure for a lost policy. The take-over succeeded, but a camera that
was added after the backup answered 404. Its objects stayed, and its holds could not be entered again.

**Cause.** In the bucket, only the policy has the camera rows.

**Open.** A fix was not attempted. The take-over could add a placeholder camera for each ID in the index that has no row.

**Test.** `TestKnownIssueArchivedFootageHasACameraAfterTheLossOfThePolicy`, expected to fail.
