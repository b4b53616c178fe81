# AN1: after a recovery, a working key read as not installed

- **Found by** the tester of the last fixes.
- **Symptom:** A camera whose rotated key was first used after the backup read "waiting for its new key".
- **Cause:** AM3's fix took all footage for that of an earlier key.
- **Fix:** It does so only if no restore has followed the rotation.
- **Cost:** [AO1](AO1-unused-key-after-restore.md).
- **Test:** `TestKeyThatWasFirstUsedAfterTheBackupIsNotAwaited`
