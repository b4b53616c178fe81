# A large commit caused repeated elections

**Found.** A test's import of 4,000 cameras often failed with "the cluster has no quorum" on a busy machine.

**Cause.** The commit has 8,004 operations and 1.4 MB. On members that lack CPU time, an election starts while it is replicated. All three
members had a hedged copy by then, and each proposed it again after every election, although an earlier copy was in the log.
Up to 11 copies and 6 terms followed one import.

**Fix.** Before a member proposes a transaction of over 1 MiB, it looks for the transaction's marker with a linearizable read.

**Test.** `TestCopyOfAnExecutedLargeTransactionAddsNoLogEntry`.

**Measured.** With two or three clusters and the race detector on two busy cores, 5 of 5 imports failed before, with 9 to 11 copies.
With two clusters, 2 of 4 failed after, with 1 to 5 copies. There, one copy alone takes about 6 s of the timeout of 9.6 s.

**Cost.** One more round trip for such a transaction.
