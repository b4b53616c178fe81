# AF1: two disks return for a `recovered camera ID`, and only the second has its move

- **Found by** the tester of the last merge and repair fixes.
- **Symptom:** The camera stays in its earlier group.
- **Cause:** The fix of [AD4](AD4-placeholder-replacement-deletes.md) adds a former group, which counts as the latest move.
- **Fix:** That entry, which is dated at the time in the group's name, sorts before every move by a user.
- **Cost:** None.
- **Test:** `TestSecondReturningDiskMovesARecoveredCamera`.
