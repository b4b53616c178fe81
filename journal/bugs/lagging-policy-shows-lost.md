# A node that lacked a hold's release called the deleted footage `lost`

**Found.** The client record had a signed export with 1.1 s of `lost` video. Its node had been cut off until a moment before. Meanwhile the other nodes had released a hold and deleted the footage.

**Cause.** The mesh reconnects before the mirror of the control state catches up. The node saw that no disk had the frames, and that a hold had always covered them.

**Options.** Every node could report the revision of its policy with its frames, but the control store exposes none. Synchronizing before every timeline would put etcd into each replay.

**Fix.** Only an answer that has a `lost` gap before the newest deletion waits for the current control state, and is then built again. Without a quorum that gap reads `unavailable` or `unknown`.

**Test.** `TestNodeThatLacksTheReleaseOfAHoldCallsNoDeletedFootageLost`.

**Cost.** Such an answer takes two rounds of queries, and up to 1 s more without a quorum.
