# A new node never learned an offline camera's last contact

**Found.** The operations tester added a node after a rolling restart. It listed a camera that had been connected a minute before as silent
for 24 h.

**Cause.** Nodes served each other only the statuses of their own recent sessions.

**Fix.** A node also fetches all statuses that a peer knows, once for each new connection to it. That covers a node that was down or cut
off, too.

**Tests.** `TestNewNodeLearnsTheStatusesThatAPeerHasSaved`.

**Cost and limits.** One further request per peer and connection. A modem's minutes still have two copies that are not repaired, so
replacing both nodes within a day loses them.
