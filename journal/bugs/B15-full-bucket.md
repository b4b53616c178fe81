# Retention could not free a bucket at its quota

Found by the archive tester. All expired objects stayed, with no alarm.

**Cause.** A DELETE waited for the manifest with its tombstone, which the bucket refused.

**Fix.** While a manifest is refused, tombstones are committed to the head on the same conditions, and their objects are
deleted. Eviction respects them, and the next manifest has them. A reserve object was rejected, since uploads would take its
space.

**Tests.** `TestRetentionFreesABucketAtItsQuota`, `TestObjectWhoseTombstoneIsPendingIsHiddenAndReplacesNoCopy`.

**Cost.** If the cluster is lost before that manifest, a restored one reports those expired objects as missing.

**A mistake.** The first version also committed tombstones while the store refused DELETE, and left their objects readable. The
tester of the fix showed that footage then replayed under a later hold and was still deleted. A DELETE must now succeed first,
and those objects are hidden: `TestHoldSavesFootageThatExpiredWhileTheStoreRefusedAllWrites`.
