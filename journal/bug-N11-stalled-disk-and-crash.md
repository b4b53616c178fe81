# A stalled spool disk and then a crash forget the epoch (open)

**Found.** It was reasoned from the design, and a test in virtual time shows it.

**Cause.** A session waits at most 150 ms for its epoch and its binding to be synced, so that a stalled card does not stop live video.

**Fix.** None for the epoch. The agent has no other durable storage, and waiting for the disk gives up live video on a failed card,
which `TestStalledDiskDoesNotDelayLiveVideo` requires. The restarted agent can join the earlier epoch only while its owner and replica
both run unsealed. Frames that are uploaded twice are replayed and exported once.

**Test.** `TestKnownIssueStalledDiskAndThenACrashForgetTheEpoch`.

**Second reader:** The argument holds only if the host also reboots. For a crash of the process, the agent could keep its epoch and binding
in `/dev/shm`, where it already puts the sockets of a read-only spool, and use the higher epoch at its start.
