# A node erased itself after a restore of an earlier backup

Found by the operator tester. A node that had joined after a first restore exited as removed.

**Cause.** The merge dropped a row above `LastNodeID`, and a missing row counted as a removal.

**Fix.** The merge raises `LastNodeID`. A removal needs a tombstone, a row that this lineage had, or a refusal by the peers.

**Tests.** `TestNodeThatJoinedAfterOneRestoreReturnsAfterARestoreOfAnEarlierBackup`.

**Cost.** None.
