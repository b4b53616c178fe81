# AF2: a `recovered camera ID` is renamed, and a disk with an earlier move of it returns

- **Found by** the tester of the last merge and repair fixes.
- **Symptom:** Its footage expires by that group's period, without a pause.
- **Cause:** The merge dates the departure from the placeholder's group at the earlier move.
- **Fix:** The merge dates that departure no earlier than the take-over.
- **Cost:** None.
- **Test:** `TestRenamedPlaceholderKeepsTheRetentionOfItsGroup`.
