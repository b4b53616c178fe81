# A camera's only viewer lost frames after a reconnect

**Found.** The dataplane tester filled the owner's cache to 65%, and reconnected a viewer within 500 ms.

**Cause.** The camera counted as unwatched as soon as its viewer left, and unwatched cameras are evicted above 60%.

**Fix.** A camera keeps the limit of a watched one for 3 s after its last viewer. The existing linger time was not used, since every epoch
change starts it: after a failover, unwatched cameras would evict watched ones.

**Tests.** `TestOnlyViewerResumesWithoutGapFromANearlyFullCache`.

**Cost and limits.** None.
