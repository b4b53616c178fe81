# C3: a confirmed alert stayed on a cut-off node

- **Found by** the clients tester.
- **Symptom:** `event alert` exited 0 through a node that reached no peer, and no stream showed the alert.
- **Cause:** The client stopped at the first success.
- **Fix:** It also sends a marked event to the other nodes, under the same idempotency key, and warns if none gives an unmarked answer.
- **Test:** `TestMarkedEventIsAlsoSentToAnUnmarkedNode`, `TestMinorityOfTwoNodes`.
- **Cost and limits:** Without any quorum, each request waits 300 ms for each silent node and 1 s for the last.
