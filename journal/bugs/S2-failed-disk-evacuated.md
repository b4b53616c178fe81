# S2: a node with a failed disk was evacuated at once

- **Found by** the storage tester.
- **Symptom:** `node drain` returned, and `node remove` took the only copy, after a file system had turned read-only.
- **Cause:** the inventory omits a failed disk, so the node looked empty.
- **Fix:** such a node is silent, like an unreachable one. `findUnlistedFootage` says what a silent node may hold: nothing, some
  footage, or unknown. Status, drain and removal use it.
- **Cost:** its drain waits for all repair.
- **Test:** `TestNodeWithAFailedDiskIsEvacuatedOnlyAfterRepair`, `TestFailedDiskWithTheOnlyCopyIsNotEvacuated`.
