# AM2: a take-over failed while the first node could not use the store

- **Found by** the tester of the restore's fixes.
- **Symptom:** Each repetition of the command asked that node again.
- **Cause:** AI1's fix sent the request to one node only.
- **Fix:** After a 503 the client asks the next node, one at a time.
- **Cost:** None.
- **Test:** `TestTakeOverAvoidsANodeThatCannotUseTheStore`
