# The restore after a rollback dropped lost edits

Found by the operator tester. A replaced key recorded again, and a demoted user was an administrator with the old password.

**Cause.** Since [X5's fix](X5-rollback-merge-prefers-earlier-change.md), the whole record from after the rollback won a conflict, even if only its epoch had changed.

**Fix.** That record first adopts the fields that only the lost history has changed. Rotations, revocations, renames and group moves are ordered by their times.
A password, role, group list or approval counts as changed after the rollback if its revision is above the rollback's. A user's field therefore
records at least the revision of the last resume marker. An approval of withheld footage records the end of its last range.

**Tests.** `TestMergeAfterARollbackKeepsTheLastEditOfEachField`, `TestMergeAfterARollbackKeepsTheLastKeyAndApproval`,
`TestLaterRenameWinsOnEitherSideOfARollback`, `TestMergeAfterARollbackKeepsFootageApprovalsAndKeyEditsAfterTheRestore`.

**Cost.** The optional fields `renamed_at` and `approved_until`.

**Limits.** A node of an earlier release neither writes nor keeps these fields, so its rename or footage approval can lose a conflict
(`TestKnownIssueRenameByAnEarlierReleaseSurvivesARollback`).
