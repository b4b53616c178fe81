# AF3: a rollback loses a new key, and the camera, which shows as revoked, is revoked again

- **Found by** the tester of the last merge and repair fixes.
- **Symptom:** The restore brings back the lost key.
- **Cause:** Revoking a revoked record writes only after a restore.
- **Open:** no fix was attempted.
- **Test:** `TestKnownIssueRepeatedRevocationAfterARollbackIsUndone`.
