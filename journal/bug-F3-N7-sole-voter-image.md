# An image with one voter splits the cluster

Found by the operator tester. The image elected itself, accepted changes, and then crashed a peer or ended the quorum.

**Cause.** Its member exchanged raft messages under its old ID, and the peers took its revisions and its view for those of
the cluster.

**Partial fix.** A sole voter refuses raft traffic from nodes that are not its members. If its log never had a second voter
and a peer knows of one, the node takes the state of that peer, restarts its components and merges its own changes as an
abandoned restore.

**Tests.** `TestImageOfTheOnlyVoterThatHasAcceptedChangesRejoinsItsCluster`.

**Cost.** A header on the control port, a field in the status, and the file `control/fork`.

**What remains.** If the intact voters have a leader when the link returns, one deletes its member because the image's view
lacks it, and the quorum ends. By reading, `isFork` ignores the views of members that have a leader. An image that reaches no
peer also serves its old state: its disk and inputs equal those of a restored node whose peers are dead, which must serve.
