# N9: a clock step under 10 minutes while no node runs deletes footage that much early

- **Found by** reasoning. A tester later confirmed the fix on real processes.
- **Cause:** a starting node had only the last checkpoint and its wall clock. An outage of 9 minutes gives the same
  two readings as an outage of 1 minute and a step of 8.
- **Fix:** each node saves its host's boot ID and the cluster time of that boot. After a restart without a reboot, the uptime proves the
  elapsed time, and a step pauses deletion as it does for a running node.
- **Cost:** one control record per node, written after a reboot, a confirmation or a second of drift.
- **Test:** `TestRestartWithoutARebootTellsAClockStepFromAnOutage`, and for the open part `TestKnownIssueClockStepDuringAShortOutageDeletesFootageEarly`.
- **Open:** if every host has rebooted, no clock has measured the outage, so any rule treats both cases alike. Rebooted nodes that form a
  quorum can also delete before a node that did not reboot has checked the clock. These options were rejected:
  - Pause after any outage over a minute. Every power failure then stops deletion until an administrator confirms it.
  - Resume at the checkpoint and catch up at 1%. That ends within 17 hours, so footage with a longer period is still early.
  - Never count the outage toward the age of earlier footage. Nothing is early, but all of that footage outlives its period
    by the sum of the outages, against the promise of deletion about a minute after expiry.
