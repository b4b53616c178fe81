# The restore after a rollback preferred the earlier change

Found by the tester of the fixes. A revoked camera recorded, and a demoted user was an administrator.

**Cause.** Conflicts were decided for the restored state, or by revisions that both histories had issued.

**Fix.** The history that begins with the unshared resume marker wins each conflict. The other adds only what an abandoned restore may: revocations, disabled users, retention and counters.

**Test.** `TestLateNodeRevealsARollbackAfterTheVotersHavePassedItsRevision`.

**Cost.** None.
