# Both copies were evicted for an object with a flipped bit

Found by the tester of leads. Up to 12 frames of each damaged object were `lost`.

**Cause.** Eviction read the table and one random frame.

**Fix.** It reads every frame that it evicts. Leaving that to the last holder was rejected: both can believe that the other
still has a copy.

**Tests.** `TestCopyIsNotEvictedForAnObjectWithOneFlippedBit`.

**Cost.** All footage is downloaded and decrypted twice. The effect on a node's throughput is not measured.
