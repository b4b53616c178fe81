# AF5: the nodes refuse the bucket, the store then fails, and both holders' disks are replaced

- **Found by** the tester of the last merge and repair fixes.
- **Symptom:** Repair makes no copies, so only that bucket has the footage.
- **Cause:** The outage's error replaces the refusal.
- **Open:** no fix was attempted.
- **Test:** `TestKnownIssueOutageEndsTheRefusalOfTheBucket`.
