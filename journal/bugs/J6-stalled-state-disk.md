# A voter with a stalled disk kept its vote

Found by the operations tester. One further crash ended the quorum, which the status denied.

**Cause.** Nothing timed writes to the state disk, and the member kept reporting its last leader.

**Fix.** A node whose synced write takes over 5 s is silent to probes, so it is replaced like a dead voter.

**Test.** `TestNodeWithAStalledStateDiskReportsItAndCountsAsSilent`.

**Cost.** One synced byte a second.
