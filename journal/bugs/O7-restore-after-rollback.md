# The restore after a rollback revived accounts

Found by the operator tester. A revoked token worked, and footage replayed under another camera's name.

**Cause.** The voters' history was merged as an abandoned restore, and without the commits that it shares with the restored one. Both had issued one camera ID.

**Fix.** A history that was separated at a resume marker is not abandoned, and includes the shared commits. Two cameras with one ID get both names, both retention periods and the key that is in use.

Voters that all return to a snapshot have no witness of the IDs issued since, except the clock. After each resume from disk, the allocator
therefore skips one ID for each second since its last skip. IDs taken from the clock alone were rejected: every cluster's would have eight digits from the start.

**Tests.** `TestRolledBackVotersIssueNoCameraIDAgain`, `TestLateNodeRevealsARollbackAfterTheVotersHavePassedItsRevision`, `TestMergeOfTwoCamerasWithOneIDNamesBothAndKeepsTheRetentionOfBoth`, `TestMergeOfTwoCamerasWithOneIDKeepsTheKeyThatIsInUse`.

**Cost.** A camera that is added after a restart of all nodes has a long ID.

**What remains.** An ID repeats if the snapshot includes the nodes' memory, or if more cameras were added after it than seconds have passed
(`TestKnownIssueVotersFromAMemorySnapshotIssueACameraIDAgain`).
