# A stalled spool disk and then a crash forgot the epoch (open for a reboot)

**Found.** It was reasoned from the design, and a test in virtual time shows it.

**Cause.** A session waits at most 150 ms for its epoch and its binding to be synced, so that a stalled card does not stop live video.

**Fix.** As a second reader proposed, each epoch is also written to a file in `/dev/shm` before the agent sends in it, and a start
takes the higher epoch. The file names the spool's ID, so a new spool inherits nothing. A clean stop removes it.

**Test.** `TestEpochSurvivesACrashWhileTheSpoolDiskStalls`.

**Cost.** A killed agent leaves one file of 12 bytes for each camera until its next run or a reboot. The binding is not kept there: frames that
are uploaded twice are replayed and exported once.

**Still open.** A reboot also clears that memory. The agent has no other durable storage, and waiting for the disk gives up live video
on a failed card, which `TestStalledDiskDoesNotDelayLiveVideo` requires. The agent can then join the earlier epoch only while its owner
and replica both run unsealed. `TestKnownIssueStalledDiskAndThenARebootForgetTheEpoch` shows it.
