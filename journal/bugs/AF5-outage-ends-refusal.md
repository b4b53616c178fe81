# AF5: the nodes refuse the bucket, the store then fails, and both holders' disks are replaced

- **Found by** the tester of the last merge and repair fixes.
- **Symptom:** Repair makes no copies, so only that bucket has the footage.
- **Cause:** The outage's error replaces the refusal.
- **Fix:** A refusal by the bucket check or the read probe lasts until that step succeeds. The alarm still shows the latest error.
- **Cost:** If the bucket is corrected during an outage, repair copies archived footage until the outage ends.
- **Open:** The refusal is in memory, so it ends once every node has restarted during the outage. Storing it needs a new format. Distrusting
  every unchecked bucket would fill the disks after an ordinary power failure that also stops the store.
- **Checked by reading:** A dead node overrules no refusal, since `applyResponse` clears its report. A node whose hourly check is not yet
  due does, so repair reacts to a new lifecycle rule within an hour.
- **Tests:** `TestRefusalOfTheBucketLastsUntilACheckSucceeds`, `TestKnownIssueRestartDuringAnOutageEndsTheRefusalOfTheBucket`.
