# S4-S5-unreadable-segments

Found by the storage tester. A segment that could not be opened counted as a copy for ever, and 3 s of read errors deleted the last copy.

- Cause: Open errors were only logged, and EIO counted as corruption.
- Fix: After an I/O error, extents leave the inventory but stay in their table, and are read again every 30 s. They go when they expire or repair has sent all their frames. A segment that cannot be loaded keeps its files.
- Test: `TestUnreadableFramesLeaveTheInventoryUntilTheyAreReadable`.
- Cost: A new file, `unreadable`. A segment whose table and file both stay unreadable does not expire.
