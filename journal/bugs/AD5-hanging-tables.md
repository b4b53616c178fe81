# AD5: hanging object reads delay a replay of local held footage

- **Found by** the tester of the storage fixes, in the fix of U9.
- **Symptom:** With 18 partly expired objects it took 36 s, and 13 s before that fix.
- **Cause:** Each table has its own timeout, and eight are read at once.
- **Fix:** A timeout before any table has been read cancels the other reads. Stopping at every timeout was rejected: one hanging object
  would make intact ones `unavailable`.
- **Cost:** If the first eight tables of a query all hang, the archived copies in the later partly expired objects count as unreadable too.
  A query that has read one table still waits for each of the others, up to its minute.
- **Tests:** `TestHangingTablesCostOneTimeout`, `TestOneHangingTableCancelsNoOtherRead`.
  `TestKnownIssueHangingTablesAfterAReadableOneCostOneTimeout` shows the remaining wait.
