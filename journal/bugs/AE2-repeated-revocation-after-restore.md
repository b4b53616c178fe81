# AE2: a returning disk undid a revocation after a restore

- **Found by** the tester of the merge fixes.
- **Symptom:** The restored state had the camera revoked. A further revocation succeeded, and a disk with a later key then ended it.
- **Cause:** Revoking a revoked record wrote nothing.
- **Fix:** The first such revocation after a restore renews the revision of the key.
- **Cost:** None.
- **Test:** `TestRevocationOfARevokedCameraAfterARestoreOverridesASurvivingKey`.
