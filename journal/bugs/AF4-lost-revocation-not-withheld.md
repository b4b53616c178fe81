# AF4: a rollback loses a revocation, and the key is rotated or later footage approved before the restore

- **Found by** the tester of the last merge and repair fixes.
- **Symptom:** The revoked time is not withheld.
- **Cause:** The merge makes no range of a lost revocation, and an approval covers ranges that its side never had.
- **Fix:** The merge withholds the time from the lost revocation to the later key.
- **Cost:** A range that a node of 997b6b5 approved can need a second approval.
- **Open:** An approval between the rollback and the restore still covers all earlier time. A record stores only the end of the last approved range,
  so a revocation from the snapshot, which was approved, gives the merge the same inputs as a lost one. Withholding both would undo confirmed
  approvals, and a list of approved ranges would change the record's format.
- **Tests:** `TestMergeAfterARollbackWithholdsTheTimeOfALostRevocation`, `TestKnownIssueApprovalAfterARollbackCoversALostRevocation`.
