# N9: a clock step under 10 minutes while no node runs deletes footage that much early

- **Found by** reasoning; not shown on real processes. **Open:** no fix was implemented, and there is no test.
- **Cause:** a starting node has only the last checkpoint and its wall clock. An outage of 9 minutes gives the same
  two readings as an outage of 1 minute and a step of 8, so any rule treats both alike.
- **Options considered:**
  - Pause after any outage over a minute. Every power failure then stops deletion until an administrator confirms it.
  - Resume at the checkpoint and catch up at 1%. That ends within 17 hours, so footage with a longer period is still early.
  - Never count the outage toward the age of earlier footage. Nothing is early, but all of that footage outlives its period
    by the sum of the outages, against the promise of deletion about a minute after expiry.
  - Save the boot ID and the boot clock. That proves the elapsed time only if a host did not reboot.

**Second reader:** The argument holds only if every host has rebooted, since one host that kept its boot ID proves the elapsed time. Saving
the boot ID and the boot clock would fix the other cases.
