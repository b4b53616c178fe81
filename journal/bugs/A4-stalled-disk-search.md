# A4: searches omitted the views of a node with a stalled disk

**Found by** the access tester.

**How it showed.** Other nodes listed about 200 of 601 views and named no node.

**Cause.** Replication read events back from the blocked database, and the counts left out the queue.

**Fix.** New events are pushed from the queue, also while the database is closed, and the counts include the queue.

**Test.** `TestLogLeavesAStalledDisk`.

**Cost.** None.
