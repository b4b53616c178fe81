# A stalled state disk raised no alarm

Found by the operator tester, with `fsfreeze`. The vote moved after 35 s, but no node showed an alarm.

**Cause.** The [detection of the stall](J6-stalled-state-disk.md) affected only the node's probes.

**Fix.** A stall raises `disk_fault`, [as a full disk does](K4-full-state-disk-without-alarm.md). So does one stalled data disk of several.

**Tests.** `TestNodeWithAStalledStateDiskReportsItAndCountsAsSilent`, `TestAlarmsFollowClusterState`.

**Cost.** None.
