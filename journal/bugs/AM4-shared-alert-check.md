# AM4: a list of open alerts omitted one that had just been confirmed

- **Found by** the tester of the restore's fixes.
- **Symptom:** With 300 ms of delay to a node and a second reader, the alert stream's first line lacked it in 20 of 20 tries.
- **Cause:** A reader joined a running comparison with the other nodes, which had begun before the alert.
- **Fix:** A reader that joins such a comparison also waits for the next.
- **Cost:** A read can take two comparisons.
- **Test:** `TestLateCallersShareACheckThatStartsAfterTheirCalls`
