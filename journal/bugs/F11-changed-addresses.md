# Nodes did not recover from address changes

Found by the operator tester. An absent node never caught up, moved voters waited for each other, and a survivor kept a
former address.

**Cause.** Only the addresses in the node table were used, and a process published its row once. etcd's replay of its log also restores former addresses.

**Fix.** A node copies the state from a peer that has moved, passes on reported addresses, writes them to its stored
member before a resume, and publishes its row after a restore. Such a member saves a snapshot after its replay, and restarts if it has no leader and lists a running peer at a former address.

**Tests.** `TestNodeThatWasAbsentWhileAllVotersMovedCatchesUp`, `TestClusterResumesAfterTwoOfThreeStoppedVotersMoved`,
`TestClusterResumesEachTimeAfterTwoOfThreeVotersMoved`, `TestRunningNodePublishesItsConfigurationAfterItFollowsARestore`.

**Cost.** A field in the status.
