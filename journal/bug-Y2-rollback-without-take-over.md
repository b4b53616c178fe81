# A rollback across a restore without a take-over is not noticed

**Found.** The tester of the archive's fixes returned all nodes to a snapshot from before a restore. No alarm was raised, and the
later footage, camera and hold were missing. [The fix](bug-Y1-Y7-archive-fixes.md) covers only a restore that was taken over.

**Cause.** `checkSoleWriter` looks only for the next manifest of its own generation, which only a take-over adds.
`inheritGenerations` takes a newer generation for a drill.

**Open.** A fix was not attempted. The bucket does not tell such a restore from a drill, which must not end the generation.
A fix needs that distinction, and the test's restore must then state which it is.

**Test.** `TestKnownIssueRollbackToBeforeARestoreWithoutATakeOverIsDetected`, expected to fail.
