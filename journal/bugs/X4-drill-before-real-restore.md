# A drill counted as real once its backup was restored

Found by the tester of the fixes. The drill's disk undid a later revocation, password and demotion.

**Cause.** A drill was recognized by having begun before the restored state was saved. With the drill's own backup it has not, and it equals a first real restore, whose changes must return.

**Fix.** Each copy has the time of its writer's last sign of a quorum, and a merge keeps the latest such time of the cluster's ancestors. A restore
that began before it is abandoned. So is one with `--drill`, in any order of returns.

**Test.** `TestDrillRemovesNothingFromARealRestoreOfItsBackup`.

**Cost.** Optional fields in the copy and in `restore/sources/`.

**What remains.** A drill without `--drill` whose disk returns before every real one has the same inputs as a first real restore
(`TestKnownIssueUndeclaredDrillThatJoinsBeforeAnyRealDiskIsMergedAsARealRestore`).
