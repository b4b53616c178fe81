# N5: events were confirmed on one disk, or only in memory

- **Found by** reasoning, and shown by the record and access testers.
- **Symptom:** Confirmed alerts and the events of exports were lost with the disk of an isolated node.
- **Cause:** A request waited 250 ms for a second copy and then succeeded silently. Changes and exports succeeded with no copy.
- **Fix:** A change commits its events (R5). An export fails unless a disk has its event. An alert, bookmark or acknowledgement waits 2 s
  for two disks, and otherwise has the header `Fieldcam-Single-Copy`, on which the client also sends it to other nodes.
- **Test:** `TestMarkedEventIsAlsoSentToAnUnmarkedNode`, `TestEveryCommittedChangeOfAKilledNodeIsAudited`. The refused export has no test.
- **Cost and limits:** Partly open: a node that reaches no other still confirms events and exports on its own disk, because the last
  survivor must serve.
