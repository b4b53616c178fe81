# Viewers stayed on cut-off nodes

**Found.** The dataplane tester cut two of five nodes off. A viewer on one of them had no picture for 30 s on feeds that were live on the others.

**Cause.** A node redirected only if it reached no peer, or a peer reached the owner.

**Fix.** A node without a quorum sends `no_quorum` every second. The console and the Go client then look for a node whose responses
lack the mark, and move only if there is one. A `redirect` was rejected: the survivors of a real failure would pass viewers back and forth.

**Tests.** `TestViewerLeavesANodeWithoutQuorumOnlyForANodeWithOne`, and "live video moves after a no_quorum notice" in the browser suite.

**Cost and limits.** A new notice, which earlier clients ignore. Without a quorum, each viewer sends each node up to one small request a second.
