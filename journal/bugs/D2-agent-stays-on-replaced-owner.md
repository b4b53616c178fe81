# The agent stayed on a replaced owner

**Found.** The dataplane tester cut two of five nodes off. Cameras stayed connected to the former owner, with no live video or durable ack.

**Cause.** A node detected a partition only if it reached no peer, so the former owner went on sending transport acks. The agent looked
for another node only when those stopped.

**Fix.** A node without a quorum answers only for cameras whose two members it reaches, so the agent's paths move at once. The condition
is the one that marks API responses: no etcd leader, or no majority of the voters on the mesh. For nodes of earlier releases, the agent
also probes another node after 10 s in which frames are dropped or overdue and none is durable.

**Tests.** `TestNodeWithoutQuorumAnswersOnlyForAWorkingPair`, `TestWorkingPairServesItsCameraWithoutQuorum`,
`TestSessionWithoutDurableAcksFindsTheNewOwner`.

**Cost and limits.** With no writable disk, paths change their edge every 10 s.
