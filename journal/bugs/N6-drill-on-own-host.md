# Nodes follow a drill on one of their own hosts

Found by reading the design. A hold that the drill released is lost, and voters that regain a quorum run beside a restored node.

**Cause.** Such a drill has the same commands and state as a real restore.

**Fix.** Deletion pauses whenever a returning copy has a hold, camera or longer rule that the merged state lacks. A running node compares its own state
before it follows, and no `Sync`, which each deletion needs, succeeds until the pause is committed. While two clusters of the same nodes reach
each other, both pause deletion, since each may lack the other's holds.

`restore --drill` declares a drill. It is refused on the directories or the address of a real node, whose footage and cameras it would reach.
Its nodes fail the probes of real ones, so that no node of any release follows it, pauses deletion or is told of a removal.

**Tests.** `TestDrillIsRefusedOnTheDirectoriesOrAddressOfANode`, `TestNodeIgnoresADrillAtTheAddressOfItsPeer`, `TestStateOfADrillNeedsOverwriteForARealRestore`,
`TestNodeThatFollowsARestoreWithoutOneOfItsHoldsPausesDeletion`, `TestRunningNodePausesDeletionBeforeItUsesARestoreWithoutOneOfItsHolds`,
`TestBothClustersPauseDeletionWhileAQuorumRunsBesideARestoredNode`.

**Cost.** A disk that returns after `retention confirm` can need another confirmation.

**What remains.** Without `--drill` the release itself stays, with its footage kept until `retention confirm`: it cannot be told from a release after a real restore
(`TestKnownIssueHoldThatADrillOnAClusterHostReleasedStaysReleased`). An administrator ends a split, because a rule for either side would let a drill
replace a working cluster or undo a real restore.

**Second reader:** The argument holds for a drill that is not declared, since its release equals one after a real restore.

Two other defaults were rejected. If a plain `restore` were a drill, or were refused, every existing recovery script would fail during an outage.
If a returning node revived released holds, it would undo a confirmed change after each real restore.
