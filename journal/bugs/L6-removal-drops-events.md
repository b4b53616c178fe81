# L6: the removal of a cut-off node dropped its events silently

- **Found by** the leads tester.
- **Symptom:** its confirmed alerts and audit events were on no node afterward.
- **Cause:** the removal checked only footage.
- **Fix:** it first collects the events of a reachable node. If the node does not answer, the removal needs a confirmation, unless
  its port refuses connections and it did not go silent before they closed.
- **Failed attempts:** exempting every closed port missed a node that was cut off and then stopped. Asking for every dead node broke
  the documented removal of a crashed one.
- **Open:** only a node that has run since the silence began knows of it.
- **Cost:** the removal of a host that is switched off needs `--yes`.
- **Tests:** `TestRemovalOfAStoppedNodeAsksBeforeItDropsItsAlerts`, `TestCutOffNodeBlocksACameraDeletionAndNeedsAConfirmedRemoval`.
