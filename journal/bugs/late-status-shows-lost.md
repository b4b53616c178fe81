# A status that had waited made spooled frames read `lost`

**Found.** The promise check had seen wrong timeline states on a host that was overloaded tenfold, and its histories were gone. The client record then paused all nodes for 12 s.
The first timeline afterward called a picture `lost` that the camera still had, and 7 s of its backlog `unknown`.

**Cause.** The owner dated each status of an agent when it read it. The timeline takes a frame for abandoned if it is over 5 s older than that date and the status does not list it.
A status that had waited in a paused node's socket listed nothing that was captured during the pause. A modem's queue can do the same.

**Options.** The kernel's arrival time alone misses a wait before the node. The cluster time in the status would need new agents. Every status already has the agent's own clock.

**Fix.** A status is dated by that clock, with the offset of the session's fastest status and 500 ppm for drift, and no later than its arrival. The completion of a footage request to an old agent uses the same date.

**Test.** `TestStatusThatHasWaitedIsDatedAtItsSending`.

**Limit.** If the first status of a session waits over 5 s before it reaches any node, nothing shows that.
