# A node with one hung data disk never started

Found by the record tester. The node answered 503 with no reason.

**Cause.** The copy of the control state was read with no timeout.

**Fix.** Each call on a copy runs through `diskcall`. A stalled directory is merged when it answers.

**Tests.** `TestNodeStartsWhileReadsOfOneDataDirectoryHang`.

**Cost.** 5 s at the start for each hung disk, whose copy then cannot reveal a rollback.
