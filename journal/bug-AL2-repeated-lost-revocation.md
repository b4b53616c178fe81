# AL2: repeating a lost revocation let the time before it upload

- **Found by** the tester of the core's fixes.
- **Symptom:** A rollback lost a revocation, and the administrator revoked again before the restore. The footage between the two was not withheld.
- **Cause:** The merge kept the later time.
- **Fix:** Of two revocations of one key, it keeps the earlier time.
- **Cost:** None.
- **Test:** `TestRepeatingALostRevocationWithholdsTheTimeSinceTheFirst`
