# A returned node gets only offline cameras

Found by the data plane tester. The streaming cameras were divided 12, 12 and 0.

**Cause.** Load counts every record, and the earliest ones moved first. A camera also counts as active for 5 s after it stops, which is longer than a node's restart.

**Fix.** The balancer moves active and idle cameras in proportion, and takes each kind from the whole range of IDs.

**Tests.** `TestRebalancingMovesStreamingAndOfflineCamerasInProportion`, `TestRebalancingMovesCamerasFromTheWholeRangeOfIDs`.

**Cost.** A sort of the cameras in each step of a rebalancing.
