# An abandoned restore lost its evicted footage

Found by the archive tester. After the restored nodes had joined the old cluster, none of their evicted frames replayed.

**Cause.** `MergeHeads` dropped the surviving head, and newer generations in the bucket count as drills.

**Fix.** The merge inherits every generation of the surviving head.

**Tests.** `TestClusterInheritsTheFootageOfAnAbandonedRestore`.

**Cost.** The old cluster needs a take-over.

**What remains.** The objects of a restore that was abandoned under 997b6b5 return only at the next restore, which inherits all
generations.
`TestKnownIssueFootageOfARestoreAbandonedUnderAnEarlierReleaseIsInherited` shows it.
