# A full or failing state disk ended the process

Found by the record tester. The node exited.

**Cause.** etcd ends the process when a write fails.

**Fix.** The database has 8 MiB preallocated, the member stops below 8 MiB of free space, and a node with under 40 MiB offers no new one.
After any fatal error of etcd, a hook of its logger blocks that goroutine for good and the member stops. A hook that returned would
acknowledge unsynced entries, and `runtime.Goexit` would release locks on inconsistent data. The blocked member keeps its file locks, so once the disk
works its files are replaced with copies, and it is an ordinary stored member. Treating it as an empty disk was rejected: one fault of shared
storage would then need a restore.

Two faults, found by reading, also ended each start: the write of `node.pem` to a full disk, which is now retried in the background, and a failed read
of the stored database's member list, after which the node now joins as a learner.

**Tests.** `TestNodeStartsWhileItCannotWriteItsCertificates`, `TestNodeWithAnUnreadableDatabaseStartsAndVotesAgain`,
`TestMemberStopsOnAFullStateDiskAndReturnsWithFreeSpace`, `TestNodeOutlivesWriteErrorsOfItsMemberAndVotesAgain`,
`TestVotersResumeTheirLogsAfterWriteErrorsOnAllOfThem`.

**Cost.** 8 MiB for each voter. Each failure leaks that member's memory and open files until a restart, so the delay before the next member doubles from 2 s.

**What remains.** In a running member, a failed read of the memory-mapped database is a SIGBUS, which ends the process
(`TestKnownIssueFailedReadOfTheDatabaseOfARunningMemberEndsTheProcess`). `debug.SetPanicOnFault` and `recover` apply only to the calling goroutine,
and etcd starts its own. etcd's `MemoryMlock` would prevent the reads, and was not tried: it needs an `RLIMIT_MEMLOCK` that the test machine may not
raise, and locks up to the quota of 4 GiB outside `memory_mib`. After the restart, a cluster with a quorum replaces the member.
