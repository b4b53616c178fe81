# A node was removed while its vote was needed

Found by the operator tester. Stopping the removed node ended the quorum.

**Cause.** `NodeTable.Remove` ignored `Voter`, and a voter without a row erased its log.

**Fix.** The removal drains the vote, waits up to 6 s for it to move, and otherwise fails. A voter keeps its log while others
count its vote.

**Tests.** `TestNodeWhoseVoteCannotMoveIsNotRemoved`.

**Cost.** A removal can wait or be refused.
