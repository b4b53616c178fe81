# Q3: the Go client's change failed with a false 409 after a dead node

- **Found by** the clients tester.
- **Symptom:** With its first node paused, a new client got "the object was changed" for a key that nobody was changing.
- **Cause:** A superseded change is repeated only within 5 s, and that time included the first node's connection timeout of 5 s.
- **Fix:** The limit applies to the attempt that was answered.
- **Test:** `TestSupersededChangeIsRepeatedAfterAConnectionTimeoutOfAnotherNode`.
- **Cost and limits:** None.
