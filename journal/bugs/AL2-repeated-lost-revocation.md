# AL2: repeating a lost revocation let the time before it upload

- **Found by** the tester of the core's fixes.
- **Symptom:** A rollback lost a revocation, and the administrator revoked again before the restore. The footage between the two was not withheld.
- **Cause:** The merge kept the later time.
- **Fix:** Of two revocations of one key, it keeps the earlier time.
- **Cost:** None.
- **Test:** `TestRepeatingALostRevocationWithholdsTheTimeSinceTheFirst`
- **What remains:** A second form is open, and no fix was attempted. The snapshot has a revocation, the rollback loses a rotation, and the
  camera is revoked both after the rollback and after the restore. The time between the last two is not withheld.
  `TestKnownIssueTimeBetweenRevocationsBeforeAndAfterARestoreIsWithheld` shows it.
