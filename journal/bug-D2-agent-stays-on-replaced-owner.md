# The agent stayed on a replaced owner

**Found.** The dataplane tester cut two of five nodes off. Cameras stayed connected to the former owner, with no live video or durable ack.

**Cause.** The agent looked for another node only when transport acks stopped.

**Fix.** After 10 s in which frames are dropped or overdue and none is durable, each path probes another node, whose Reset starts a
handshake there.

**Test.** `TestSessionWithoutDurableAcksFindsTheNewOwner`.

**Cost and limits.** The move takes 10 to 20 s for each node tried. With no writable disk, paths change their edge every 10 s.
