# N16: one idempotency key stored two events without a quorum

- **Found by** the record tester.
- **Symptom:** Concurrent requests with one key and different texts all got 200, even on one node.
- **Cause:** The key was claimed only in the control state.
- **Fix:** Without a quorum, the reachable node with the lowest ID decides the claim in memory.
- **Test:** `TestIdempotencyKeyAddsOneEventWithoutAQuorum`.
- **Cost and limits:** One more call between nodes, of at most 250 ms for an alert. Open: two sides of a partition each store their event
  (`TestKnownIssueIdempotencyKeyAddsOneEventAcrossAPartition`). Neither can learn of the other, and refusing would lose an alert. Equal
  requests still merge into one event.

**Second reader:** The argument holds. Two sides that cannot communicate can keep a key unique only if one of them refuses the event.

**Attempt:** Refusing an event with a key without a quorum passed the known issue's test, and failed
`TestIdempotencyKeyAddsOneEventWithoutAQuorum`: the survivors of a failure could store no such alert. It was not kept.
