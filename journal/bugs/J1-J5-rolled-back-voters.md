# A rollback of all voters went unnoticed

Found by the operations tester. Held footage was deleted with no alarm, although data directories or a late node had the lost
commits.

**Cause.** Only revision numbers were compared, and etcd issues them again.

**Fix.** A resumed member writes a random marker before its first transaction. The leader's supervisor wrote it at first, and on a busy
machine an earlier commit was then lost in the merge (`TestResumeMarkerPrecedesTheFirstCommitOfAResumedMember`). After each start or loss of the quorum, a node checks that its state and
its newest copy are prefixes of etcd's. If not, it keeps that state, pauses deletion and asks for a restore, whose merge
separates the two histories at the marker.

**Tests.** `TestDataDirectoriesRevealThatAllVotersWereRolledBack`,
`TestLateNodeRevealsARollbackAfterTheVotersHavePassedItsRevision`.

**Cost.** A full snapshot after each start or outage, and one small row for each resume.
