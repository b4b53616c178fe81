# AF4: a rollback loses a revocation, and the key is rotated or later footage approved before the restore

- **Found by** the tester of the last merge and repair fixes.
- **Symptom:** The revoked time is not withheld.
- **Cause:** The merge makes no range of a lost revocation, and an approval covers ranges that its side never had.
- **Open:** no fix was attempted.
- **Test:** `TestKnownIssueTimeOfALostRevocationIsNotWithheld`.
