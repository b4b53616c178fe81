# A large commit caused repeated elections

**Found.** A test's import of 4,000 cameras often failed with "the cluster has no quorum" on a busy machine.

**Cause.** The commit has 8,004 operations and 1.4 MB. On members that lack CPU time, an election starts while it is replicated. All three
members had a hedged copy by then, and each proposed it again after every election, although an earlier copy was in the log.

**Fix.** Before a member proposes a transaction of over 1 MiB, it looks for the transaction's marker with a linearizable read.

**Test.** `TestCopyOfAnExecutedLargeTransactionAddsNoLogEntry`.

**Measured.** With two clusters and the race detector on two busy cores, an import was proposed 3 to 17 times before, and 1 to 5 times
after. It failed in 4 of 8 runs before and in 3 of 8 after: there, one copy alone takes 6 s or more of the timeout of 9.6 s.

**Cost.** One more round trip for such a transaction.
