# AD1: a removal dropped the alert of a running node whose peers got TCP resets

- **Found by** the tester of the storage fixes.
- **Symptom:** With a duplicate address, `node remove` did not ask.
- **Cause:** Resets and a refused port look like a crash, which the fix of [L6](L6-removal-drops-events.md) exempts.
- **Open:** asking for every dead node closes it. That was tried and undone, because it broke the documented removal of a crashed node.
- **Test:** `TestKnownIssueRestartedNodeForgetsThatAStoppedNodeWasCutOff` shows the same exemption with another trigger.
