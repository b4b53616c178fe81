# No node could join a restore on a new host

Found by the operator tester. The join dialed only lost nodes, or a survivor refused the token.

**Cause.** The token listed the five lowest IDs, and a node of the old lineage refused it.

**Fix.** The printing node is first, and nodes that have not followed are last. A node without a quorum answers an unknown token with 503.

**Tests.** `TestTokenOfARestoreOnANewHostNamesThatHostFirst`, `TestSurvivorWithoutAQuorumDoesNotRefuseTheTokenOfARestore`.

**Cost.** Without a quorum, a wrong token fails only at the timeout.
