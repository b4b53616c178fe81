# K1: a hold release asked no confirmation while the holders' disks were failed

- **Found by** the second record tester.
- **Symptom:** the command succeeded without `--yes`, and the footage was deleted when the disks returned.
- **Cause:** the amount counted only readable frames, and the catalog only if a node did not answer.
- **Fix:** unreadable frames count, and a node with a failed or stalled disk counts as one that did not answer.
- **Cost:** with two such nodes, every change that may delete footage asks.
- **Test:** `TestChangeThatDeletesFootageOfFailedDisksNeedsAConfirmation`.
