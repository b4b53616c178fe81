# AP1: a drain did not end while the link between two other nodes was cut

- **Found by** the check of the client record, in one run.
- **Symptom:** `node drain` printed a growing count of bytes left to copy until its 100 s timeout. No frame was lost.
- **Cause,** by reading: each node judges a drain by the copies that it can reach, and the command may ask either end of the link.
- **Open:** no fix was tried. `TestKnownIssueDrainEndsWhileTheLinkBetweenTwoOtherNodesIsCut` confirms the cause: it needs only one camera whose
  pair is the drained node and the far end of the link.
