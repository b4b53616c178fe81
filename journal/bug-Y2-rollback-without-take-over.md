# A rollback across a restore was not noticed

Found by the tester of the archive's fixes. All nodes returned to a snapshot from before a restore. No alarm was raised, and the
later footage, camera and hold were missing.

**Cause.** `checkSoleWriter` looks for the next manifest of its own generation, which got none.

**Fix.** A take-over adds one.

**Test.** `TestClusterThatReturnsToAGenerationThatWasTakenOverDetectsIt`.

**Cost.** A take-over makes an old cluster that still runs continue as a restored one.

**What remains.** A restore that was never taken over looks like a drill, which must not end the generation.
`TestKnownIssueRollbackToBeforeARestoreWithoutATakeOverIsDetected` shows it.
