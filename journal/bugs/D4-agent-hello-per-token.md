# Two tokens cancelled each other's Hello

**Found.** The dataplane tester cut two of five nodes off. Half of the restarted agents got no session.

**Cause.** Each Reset with another token discarded the pending Hello.

**Fix.** The agent keeps one Hello for each token, and each path sends the one that its node asked for. A former replica without a quorum no
longer answers for a takeover that it cannot make.

**Tests.** `TestTokenOfACutOffNodeDoesNotCancelTheHelloForTheOwner`, `TestNodeWithoutQuorumAnswersOnlyForAWorkingPair`.

**Cost and limits.** A node of an earlier release that goes on resetting one path still causes repeated handshakes, which succeed.
