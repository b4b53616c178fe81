# I4: one idempotency key added two alerts while a node was paused

- **Found by** the record tester.
- **Symptom:** Two alerts with one key and different texts both got an unmarked 200 from nodes that reached each other.
- **Cause:** A claim whose commit timed out counted as won. The claim among the nodes ran only once the quorum counted as lost, and had
  one arbiter, which could be the paused node.
- **Fix:** Every claim first passes through the three reachable nodes with the lowest IDs, in order, and the result is then committed.
- **Test:** `TestNodesAgreeOnAnIdempotencyKeyWhileItsCommitFails`.
- **Cost and limits:** Up to three calls between nodes, and 250 ms for a paused one until it is suspected. If the commit times out and no
  arbiter answers both callers in time, both alerts are stored, because an alert is never refused
  (`TestKnownIssueNodesAgreeOnAnIdempotencyKeyIfEveryClaimTimesOut`).
