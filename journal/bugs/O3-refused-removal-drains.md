# A refused forced removal left the node draining

Found by the operator tester, with one of three nodes down.

**Cause.** The request set `Draining`, and only a drain that `Remove` had set was undone.

**Fix.** The request cancels its own drain on any error.

**Tests.** `TestRefusedForcedRemovalLeavesTheNodeInService`.

**Cost.** None.
