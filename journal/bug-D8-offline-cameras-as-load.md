# A returned node gets only offline cameras

Found by the data plane tester. The streaming cameras were divided 12, 12 and 0.

**Cause.** Load counts every record, and the earliest ones move first.

**Partial fix.** The balancer moves active and idle cameras in proportion.

**Tests.** `TestRebalancingMovesStreamingAndOfflineCamerasInProportion`.

**Cost.** None.

**What remains.** The original case still gave 13, 11 and 0. Its cameras stop just before the restart, and may still count as
active; that is not confirmed.
