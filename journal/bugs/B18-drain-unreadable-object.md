# B18: a drain discarded the copies of an unreadable object

- **Found by** the archive tester.
- **Symptom:** after both holders were drained and removed, no frame replayed.
- **Cause:** any indexed object replaced a copy, without the check of eviction.
- **Fix:** a draining node makes that check for its footage, and what fails it gets two copies. A forced removal makes it for the
  last copies. The objects of a dead node are not checked.
- **Cost:** a drain reads the node's archived footage from the bucket once.
- **Test:** `TestOnlyAVerifiedObjectReplacesTheCopyOfADrainingNode`.
