# An unapproved device is not live after its pair has died

**Found.** The tester of the agent's and clients' fixes killed both nodes of an unapproved replacement device, in a cluster of five.
Its live video stopped until `approve-device`. The camera read `offline`, and only the agent's status had the reason.

**Cause.** It is the cost of N10's fix. `isFenced` admits only the enrolled spool while an epoch is unsealed, because the majority
cannot tell a dead pair from one that is cut off and still serves the enrolled device.

**Partial fix.** The API, the camera list and the console give the reason, as `awaiting_approval`.

**Open.** Admitting the device needs another fence. The record could name the one spool that both sides admit, committed before its session starts. But
a copied key would then lock the enrolled device out for a whole quorum outage, although the enrolled device must always win. A refused
connection does not prove that the pair is dead, since a firewall can send it.

By reading, an approval on the majority's side lets a cut-off pair serve the former device beside the approved one. The guarantees state that limit.
Refusing the approval would remove the remedy for a pair that is dead.

**Tests.** `TestOfflineCameraReportsThatItsProvisionalDeviceIsRefused`. `TestKnownIssueProvisionalDeviceIsLiveAfterItsPairHasDied` is expected to fail.
