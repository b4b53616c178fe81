# A3: a node with a stalled disk sent alert heartbeats but no alerts

**Found by** the access tester.

**How it showed.** After 400 views on a frozen disk, an open alert stream lacked new alerts for as long as the stall lasted.

**Cause.** An insert blocked in Pebble's log rotation and held the insert lock, while reads went on.

**Fix.** Every file operation of the audit log has a 5 s deadline (`diskcall`). A stall thus becomes an ordinary disk error: the database closes, streams end, and the log moves to another disk or reopens later. No new call starts on that disk until the abandoned one returns, so it cannot write into a reopened database.

**Test.** `TestLogLeavesAStalledDisk`.

**Cost.** One goroutine and one copy per file operation of the audit log; not measured. An alert can still be 5 s late on the stalled node. A slow sync of over 5 s moves the log to another disk, which the peers then refill.
