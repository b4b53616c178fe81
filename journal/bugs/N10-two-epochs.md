# An old epoch ran beside the new one

**Found.** In the design notes; the dataplane tester showed it also for a device that reaches every node.

**Cause.** A pair without a quorum serves its camera, since the others may be dead. The majority replaces a silent pair, since it may be
dead. Nothing told the device to prefer the majority, and each epoch could admit another device with the same key.

**Fix.** The device is the fence, since an agent is in one epoch at a time and never returns to an earlier one.

- An owner without a quorum says so in a notice each second. The agent then probes other nodes, and the new owner's Reset starts a handshake.
- Without a quorum, or with an unsealed epoch, only the enrolled spool has a session. The pair sees the loss of the voters after about
  300 ms, and the majority waits 1 s.
- A pair without a quorum falls silent once a Hello shows a later epoch.

**Tests.** `TestSessionLeavesAPairWithoutQuorumForTheNewOwner`, `TestOnlyTheEnrolledSpoolIsServedWhileAnotherEpochMayRun`,
`TestPairWithoutQuorumIsSilentOnceItsAgentHasALaterEpoch`, `TestSearchForAQuorumAmongDeadNodesDelaysNoFrame`.

**Cost.** A provisional device only spools in those states, until it is approved or the nodes return.

**What remains.** A device that reaches only the old pair is served by it, also during a `pending` revocation, and so is a copy of the
enrolled spool. The pair's inputs are the same as when the other nodes are dead. Only a lease could stop it, and a lease would
stop every camera when the quorum is really lost.
`TestKnownIssueCutOffPairStopsServingARevokedKey` shows it.
