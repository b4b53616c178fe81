# A returning voter undid edits made after the restore that repaired a rollback

Found by the tester of the core fixes. A demoted user was an administrator again, with the replaced password, and a camera had its earlier name.

**Cause.** The merge took every current entry for a lost one, including those written after the restore.

**Fix.** Only revisions of the rolled-back lineage are clamped. A whole row or a key that was edited after the restore follows the ordinary conflict rule.
A value that an earlier merge wrote is no such edit. Renames are ordered by their times.

**Tests.** `TestMergeAfterARollbackKeepsEditsAfterTheRestore`, `TestMergeAfterARollbackKeepsFootageApprovalsAndKeyEditsAfterTheRestore`,
`TestMergeAfterARollbackDistinguishesEditsAfterTheRestoreFromMergedValues`, `TestLaterRenameWinsOnEitherSideOfARollback`.

**Cost.** None.
