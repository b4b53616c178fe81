# An image with one voter splits the cluster

Found by the operator tester. The image elected itself, accepted changes, and then crashed a peer or ended the quorum.

**Cause.** Its member exchanged raft messages under its old ID, and the peers took its revisions and its view for those of
the cluster. `isFork` took only a peer's log as evidence, and a member with a leader reports none, so an intact voter deleted its member.

**Fix.** A sole voter refuses raft traffic from nodes that are not its members. If its log never had a second voter
and a peer knows of one, the node takes the state of that peer, restarts its components and merges its own changes as an
abandoned restore. The view of a member with a leader counts as evidence. A learner's does not: it passes through old configurations.

On a busy machine the original case then failed in 6 of 7 runs with three changes: the node applied the cluster's updates to the forked state, which thus listed several
voters and was kept. An only voter now uses no other member, and no update is applied between the stop of the member and the replacement.

**Tests.** `TestImageOfTheOnlyVoterThatHasAcceptedChangesRejoinsItsCluster`, `TestImageOfTheOnlyVoterAppliesNoUpdateOfTheIntactVoters`, `TestDecideMemberAction`.

**Cost.** A header on the control port, a field in the status, and the file `control/fork`.

**What remains (N7).** An image that reaches no peer serves its old state. Its disk and inputs equal those of a new or restored node whose
peers are dead, which must serve. `TestKnownIssueImageOfTheOnlyVoterServesItsOldStateWhileItReachesNoPeer` shows it.

**Second reader:** The argument for N7 holds. `leaveFork` needs a peer as evidence, and an image whose data directories have no later copy
equals a cluster of one node, which must start alone.
