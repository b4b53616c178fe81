# L6: the removal of a cut-off node dropped its events silently

- **Found by** the leads tester.
- **Symptom:** its confirmed alerts and audit events were on no node afterward.
- **Cause:** the removal checked only footage.
- **Fix:** it first collects the events of a reachable node. If the node does not answer, the removal needs a confirmation. The first
  fix exempted a node whose port refused connections, but that node may have been cut off before it stopped.
- **Cost:** the removal of a dead node needs `--yes`.
- **Tests:** `TestRemovalOfAStoppedNodeAsksBeforeItDropsItsAlerts`, `TestCutOffNodeBlocksACameraDeletionAndNeedsAConfirmedRemoval`.
