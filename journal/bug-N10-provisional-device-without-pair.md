# An unapproved device is not live after its pair has died

**Found.** The tester of the agent's and clients' fixes killed both nodes of an unapproved replacement device, in a cluster of five.
Its live video stopped until `approve-device`. The camera read `offline`, and only the agent's status had the reason.

**Cause.** It is the cost of N10's fix. `isFenced` admits only the enrolled spool while an epoch is unsealed, because the majority
cannot tell a dead pair from one that is cut off and still serves the enrolled device.

**Open.** A fix was not attempted. Admitting the device needs another fence between the epochs.
`TestOnlyTheEnrolledSpoolIsServedWhileAnotherEpochMayRun` requires today's refusal. Reporting the reason needs no new fence.

**Test.** `TestKnownIssueProvisionalDeviceIsLiveAfterItsPairHasDied`, expected to fail, shows the refusal. No test shows the missing reason.
