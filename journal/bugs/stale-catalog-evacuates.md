# A node with a new disk took the last holder for evacuated

- **Found by** a test that failed once under load.
- **Symptom:** Both holders of some footage stopped, and one returned with an empty disk. It reported the other as evacuated, which allows a removal without a confirmation.
- **Cause:** It relied on a third node to report the footage that no node can read. That node's last comparison was from before the loss, and a starting node compares four times as often.
- **Fix:** Each answer says whose inventories its comparison covered. A silent node is evacuated only once every present node has compared this process's inventory.
- **Cost:** One round more after a start.
- **Test:** `TestNodeWithANewDiskTrustsNoCatalogThatPredatesItsStart`
