# Nodes did not recover from address changes

Found by the operator tester. An absent node never caught up, moved voters waited for each other, and a survivor kept a
former address.

**Cause.** Only the addresses in the node table were used, and a process published its row once.

**Partial fix.** A node copies the state from a peer that has moved, passes on reported addresses, writes them to its stored
member before a resume, and publishes its row after a restore.

**Tests.** `TestNodeThatWasAbsentWhileAllVotersMovedCatchesUp`, `TestClusterResumesAfterTwoOfThreeStoppedVotersMoved`,
`TestRunningNodePublishesItsConfigurationAfterItFollowsARestore`.

**Cost.** A field in the status.

**What remains.** If the voters were killed within a second of joining, two moved ones resume and elect no leader. Probably
the replayed log restores the old addresses; that is not confirmed.
