# AN3: a revocation after the restore dropped the time of a lost one

- **Found by** the tester of the last fixes.
- **Symptom:** A key was revoked before a rollback, after it, and after the restore. The time between the first two was not withheld.
- **Cause:** `resolveConflict` took one side's time. AL2's fix covered only the other merge.
- **Fix:** If both sides are revoked, it keeps the earlier time.
- **Cost:** None.
- **Test:** `TestRevocationAfterTheRestoreKeepsTheTimeOfTheLostOne`
