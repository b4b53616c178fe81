# A refused agent never tried another node

**Found.** The dataplane tester cut two of five nodes off. They refused new cameras from stale records. The leads tester got the same with
one blocked port.

**Cause.** A node trusted its records without a quorum, and a refusal kept the path's port and address.

**Fix.** A node without a quorum refuses no key. The path that got a refusal rebinds. Heartbeats say whether a node has a quorum,
and nodes that have one raise `node_down` for a peer that does not.

**Tests.** `TestRefusedPathTriesAnotherNode`, `TestNodeWithoutQuorumAnswersOnlyForAWorkingPair`, `TestAlarmsFollowClusterState`. With the alarm's
condition replaced by `false`, the last fails in its case "peer without quorum".

**Cost and limits.** While no node has a quorum, an agent with a wrong or revoked key gets no answer, and so no reason.
