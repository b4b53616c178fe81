# L6: the removal of a cut-off node dropped its events silently

- **Found by** the leads tester.
- **Symptom:** its confirmed alerts and audit events were on no node afterward.
- **Cause:** the removal checked only footage.
- **Fix:** it first collects the events of a reachable node. If the node is unreachable and its port does not refuse connections,
  the removal needs a confirmation. **Open:** a node that was cut off, confirmed events and was then stopped is removed unasked;
  asking for every dead node would break the documented procedure.
- **Cost:** the removal of a host that is switched off needs `--yes`.
- **Test:** `TestCutOffNodeBlocksACameraDeletionAndNeedsAConfirmedRemoval`.
