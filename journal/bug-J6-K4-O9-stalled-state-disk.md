# A voter with a stalled disk kept its vote

Found by the operations tester. One further crash ended the quorum, which the status denied.

**Cause.** Nothing timed writes to the state disk, and the member kept reporting its last leader.

**Fix.** A node whose synced write takes over 5 s is silent to probes, so it is replaced like a dead voter.
A stalled, full or failed state disk is part of the node's health and raises `disk_fault`, as does one stalled data disk of several. `quorum_lost` names full and failed
disks. The record and operator testers found the missing alarm (K4, O9).

**Tests.** `TestNodeWithAStalledStateDiskReportsItAndCountsAsSilent`, `TestAlarmsFollowClusterState`.

**Cost.** One synced byte a second.
