# A full or stalled state disk raised no alarm

Found by the record tester. The node silently lost its vote. With all state disks full, `quorum_lost` asked for a restore and named no disk.

**Cause.** Nothing called `Cluster.GetDiskError`.

**Fix.** The state disk's error is part of the node's health, and raises `disk_fault`. `quorum_lost` names the full and failed disks.

**Tests.** `TestAlarmsFollowClusterState`, `TestVotersResumeTheirLogsAfterWriteErrorsOnAllOfThem`.

**Cost.** A field in the node's health, and one in its status.
