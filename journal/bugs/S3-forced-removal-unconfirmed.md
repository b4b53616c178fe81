# S3: a forced removal lost footage with no confirmation

- **Found by** the storage tester.
- **Symptom:** a node that had joined later removed both dead holders unasked. So did two concurrent commands for running holders.
- **Cause:** an unknown inventory counted as empty, a known one was two rounds old, and the check was not a condition of the
  commit.
- **Fix:** the check reads new inventories and all catalogs, and reports an unknown amount. The removal commits only if no node
  row has changed since the check.
- **Cost:** new optional fields in the inventory response and the catalog file.
- **Test:** `TestNodeWithoutACatalogAsksBeforeItRemovesTheLastHolder`, `TestForcedRemovalCountsTheNewestFrames`.
