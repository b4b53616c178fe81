# S17, A2: a full disk hung the audit log and the start of its node

**Found by** the storage and access testers.

**How it showed.** With no free block under the audit log, a node hung or exited at its start, even with a second disk.

**Cause.** `pebble.Open` waits for a flush that is retried for ever. Any other failure to open ended the node.

**Fix.** After a failure, flushes go to memory, where they stay readable, so `Open` returns and the first error decides the recovery. The log then tries the other disks, or starts closed and sends its events to the peers. The copy on the full disk is merged read-only.

**Rejected or failed.** Discarding the flushed tables, because a later read of them would look like corruption.

**Test.** `TestLogStartsWithAFullDisk`.

**Cost.** While no disk of a node can take the log, that node serves no audit search or alert stream.
