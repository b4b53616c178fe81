# A fault of the cluster showed as a modem's downtime

**Found.** In the design notes. The test reproduces it.

**Cause.** Every second without a stored report counted as down, also if a crash had lost the report or no node was running.

**Fix.** Each process stores the seconds in which it collected reports and reached a peer. Seconds that no process covers, and the 14 s
after the end of the owner's, are left out of the share. A minute with no other second is listed as 0% up, as every minute without contact is,
and has `cluster_fault`. The first fix left such a minute out, which broke that promise.

**Tests.** `TestFaultOfTheClusterIsNoDowntimeOfAModem`.

**Cost and limits.** One more row per node and minute. A camera that waits for a takeover while there is no quorum still counts as down,
since the remaining nodes reach each other. `TestKnownIssueWaitForATakeoverWithoutAQuorumIsAClusterFault` shows it. No fix of that was attempted.
