# After the drain of one of three nodes, one crash ends the quorum

Found by the operator tester. Two nodes ran, nothing was recorded, and `drain --cancel` failed. Open.

**Cause.** A drain takes the node's vote even if no node can succeed it, and two voters tolerate no fault.

**Argument.** No fix was attempted. `drain` promises that the vote has moved, so that the node can be switched off or erased. If it kept the third
vote, a later restart of the other two would wait for it. The deployment guide states the limit.

**Test.** `TestKnownIssueCrashAfterTheDrainOfOneOfThreeNodesEndsTheQuorum`, expected to fail.
