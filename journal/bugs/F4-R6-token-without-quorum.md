# The join token needed a quorum

Found by the operator and record testers. After a power failure with one lost disk, the cluster waited for a node that could
not get a token.

**Cause.** `GetJoinToken` committed its audit event before it printed.

**Fix.** Without a quorum it prints the token of the local state and saves the event in `control/`. The node commits it
later.

**Tests.** `TestJoinTokenNeedsNoQuorumAndIsAuditedLater`.

**Cost.** The command first waits about 6 s for a quorum. The event is on one disk until it is committed.
