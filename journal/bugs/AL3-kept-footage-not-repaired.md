# AL3: footage that retention kept was not repaired

- **Found by** the tester of the core's fixes.
- **Symptom:** A node that had only the frames between two stalls neither deleted nor copied them, so the drain of their dead owner did not end.
- **Cause:** AG3's fix gave retention the estimates of all nodes. Repair chose its copies, and the archive its uploads, by the local ones.
- **Fix:** They use those of all nodes too.
- **Cost:** None.
- **Test:** `TestDeadNodeWithAJoinedEstimateIsEvacuated`. The upload has no test of this.
