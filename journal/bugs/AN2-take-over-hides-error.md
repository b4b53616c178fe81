# AN2: a failed take-over showed only the last node's error

- **Found by** the tester of the last fixes.
- **Symptom:** The error of a voter-only node hid the name of the missing object.
- **Cause:** AM2's fix kept one error.
- **Fix:** The client returns all.
- **Cost:** None.
- **Test:** `TestTakeOverReportsTheErrorOfTheNodeThatUsesTheStore`
