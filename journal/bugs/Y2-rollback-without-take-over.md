# A rollback across a restore was not noticed

Found by the tester of the archive's fixes. All nodes returned to a snapshot from before a restore. No alarm was raised, and the
later footage, camera and hold were missing.

**Cause.** `checkSoleWriter` looks for the next manifest of its own generation, which got none.

**Fix.** A take-over adds one. Before that, a node that starts a generation after a restore of its own cluster names it in
an object of its own, and detects the rollback when its state lacks that generation.

**Tests.** `TestClusterThatReturnsToAGenerationThatWasTakenOverDetectsIt`, `TestRollbackToBeforeARestoreOnTheSameNodeIsDetectedWithoutATakeOver`.

**Cost.** A take-over makes an old cluster that still runs continue as a restored one. One more request for each node and probe.

**What remains.** After a restore on new hosts or state directories, the old nodes' return has the same history as a drill without
`--drill`, which the manual of 997b6b5 describes and which must not end their generation.
`TestKnownIssueRollbackToBeforeARestoreWithoutATakeOverIsDetected` shows it. The object is written once, without a retry, and only its node reads it.
