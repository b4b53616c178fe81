# S13: no pause after 10 minutes without a quorum

- **Found by** the storage tester.
- **Symptom:** footage that expired while no hold could be placed was deleted at once, if one node had kept running.
- **Cause:** that node trusted its clock and renewed the checkpoint.
- **Fix:** a running node checks the age of the checkpoint like a starting one.
- **Cost:** such an outage needs `retention confirm`.
- **Test:** `TestDoubtPausesDeletionUntilItIsConfirmed/outage_that_one_node_outlasts`.
