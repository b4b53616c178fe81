# An outdated peer made a merged node erase itself

Found by the operator tester. The voter exited as removed after a power failure.

**Cause.** A restore skips IDs, and a peer of the same lineage took a skipped ID without a row for a removal.

**Fix.** In a restored lineage, only a tombstone or a carried row proves a removal.

**Tests.** `TestPeerWithAStateFromBeforeAMergeDoesNotReportAMergedNodeAsRemoved`.

**Cost.** A node that an earlier release removed from a restored cluster while it was down may keep its keys. It is still refused.
