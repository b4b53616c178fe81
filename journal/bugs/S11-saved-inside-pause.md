# S11: a range that started within a pause read `saved`, and omitted events

- **Found by** the storage tester.
- **Symptom:** 1.0 s without video was `saved`, and an alert of that second was not replayed.
- **Cause:** the seek assumed that events are ordered by time, but a pause's event starts where the pause does.
- **Fix:** the event series is read from the start of each span.
- **Cost:** it reads more events.
- **Test:** `TestReplayThatStartsWithinAPauseHasItsEarlierSequencedEvents`.
