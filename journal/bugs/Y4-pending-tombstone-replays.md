# Footage replayed as saved while its deletion was pending

Found by the tester of the archive's fixes. Footage expired while the store refused all writes. After a hold or a longer period it
replayed, and was deleted when the store recovered.

**Cause.** [B15's fix](B15-full-bucket.md) committed pending tombstones, which no query respected.

**Fix.** Queries hide their objects, and none is added while deletions fail.

**Tests.** `TestObjectWhoseTombstoneIsPendingIsHiddenAndReplacesNoCopy`, `TestHoldSavesFootageThatExpiredWhileTheStoreRefusedAllWrites`.
