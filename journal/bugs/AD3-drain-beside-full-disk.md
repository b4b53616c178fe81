# AD3: a drain still waits beside a full disk

- **Found by** the tester of the storage fixes, in the fix of [U7](U7-drain-without-writable-target.md).
- **Symptom:** It neither ends nor fails if the drained node's own disk has failed, or if the archive is down.
- **Cause:** The check looks only at frames that the node lists, and is skipped where an upload could end the drain.
- **Fix:** For a node that cannot list its frames, any frame that repair cannot copy counts. The archive exempts a drain only while a node
  with footage can upload.
- **Cost:** Beside a full disk, a short outage of the store fails the command. The drain continues, and the command can be repeated.
- **Tests:** `TestDrainOfAFailedDiskBesideAFullOneIsStuck`, `TestDrainBesideAFullDiskIsStuckWhileUploadsFail`.
