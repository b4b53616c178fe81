# The restore after a rollback revived accounts

Found by the operator tester. A revoked token worked, and footage replayed under another camera's name.

**Cause.** The voters' history was merged as an abandoned restore, and without the commits that it shares with the restored one. Both had issued one camera ID.

**Fix.** A history that was separated at a resume marker is not abandoned, and includes the shared commits. Two cameras with one ID get both names, both retention periods and the key that is in use.

**Tests.** `TestLateNodeRevealsARollbackAfterTheVotersHavePassedItsRevision`, `TestMergeOfTwoCamerasWithOneIDNamesBothAndKeepsTheRetentionOfBoth`, `TestMergeOfTwoCamerasWithOneIDKeepsTheKeyThatIsInUse`.

**Cost.** None.

**What remains.** Voters that all return to a snapshot, with their data directories and without an archive, have no witness of the IDs issued since, and footage is stored by ID (`TestKnownIssueRolledBackVotersIssueACameraIDAgain`).
