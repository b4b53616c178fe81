# AD5: hanging object reads delay a replay of local held footage

- **Found by** the tester of the storage fixes, in the fix of U9.
- **Symptom:** With 18 partly expired objects it took 36 s, and 13 s before that fix.
- **Cause:** Each table has its own timeout, and eight are read at once.
- **Open:** no fix was attempted. The fix of U9 stays, since held footage read `unavailable` without it.
- **Test:** `TestKnownIssueWaitForHangingTablesGrowsWithTheirCount`.
