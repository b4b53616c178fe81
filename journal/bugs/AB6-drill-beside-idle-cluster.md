# An undeclared drill beside an idle cluster counted as real

Found by the tester of the core fixes. The drill's disk joined after all real disks, and undid a revocation, a password and a demotion.

**Cause.** A copy was written only after a commit, so its time of the last quorum was that of the last commit, which preceded the drill.

**Fix.** A node with a quorum rewrites its copies after a minute without a commit.

**Test.** `TestCopyOfAnIdleClusterShowsThatItIsStillInUse`.

**Cost.** One write of the copy a minute in each data directory, as in a cluster with a retention rule.

**What remains.** A drill that began after the last write of every real copy, so within the cluster's last minute, has the same inputs as a first real restore
(`TestKnownIssueUndeclaredDrillThatJoinsBeforeAnyRealDiskIsMergedAsARealRestore`).
