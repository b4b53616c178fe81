# C10: one idempotency key stored two events despite a quorum

- **Found by** the clients tester.
- **Symptom:** With one link cut, two texts under one key both got 200.
- **Cause:** The second node waits 250 ms for events that a peer reports, and the peer relayed them only every 10 s.
- **Fix:** The audit log relays on receipt (A12), so the event arrives within that wait.
- **Test:** `TestOneCutLink`.
- **Cost and limits:** If the relay takes over 250 ms, as under overload, both are still stored.
