# Memory outside the budget

**Found.** In the design notes, and one overload run with an RSS of 28 GiB.

**Cause.** After a promotion, fan-out counted the payloads of the inherited GOP and not the replication messages that they kept allocated.
The 28 GiB came from an ack loop that was fixed before ([overload.md](../overload.md)), and archive uploads already have a share.

**Fix.** An inherited frame carries the bytes that replication had charged for it, and fan-out charges those.

**Tests.** `TestCacheCountsTheAllocationThatAnInheritedFrameRetains`.

**Cost and limits.** None. The 28 GiB run was not repeated.
