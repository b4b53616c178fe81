# A copy that tested the upgrade deleted the original's objects

Found by the tester of the archive's fixes. The stopped nodes of 997b6b5 were copied, started with the new binary and given a short period.

**Cause.** That release recorded no installations, so the copy's were accepted as the first.

**Fix.** While the head has none, a node counts as a copy if its state directory was created after the last comparison began.
Such a node does not compare, which would move that time. The node's join time was rejected as the bound: it would take every past
migration for a clone.

**Test.** `TestCopyOfNodesOfAnEarlierReleaseDeletesNoObject`.

**Cost.** A cluster whose nodes have all moved since the daily comparison, and are then all upgraded at once, needs a take-over.

**What remains.** A disk image keeps the creation time, and a copy that first runs 997b6b5 has its behavior. See [B5](B5-clone-deletes.md).
