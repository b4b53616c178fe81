# RSS exceeded memory_mib: 128

**Found.** The dataplane tester ran 150 viewers and 60 cameras, within the node's limits, and measured 136 to 143 MiB.

**Cause.** The buffers had shares of the whole budget, although 56 MiB of it are not heap. At 128 MiB they came to twice the heap's limit.

**Fix.** The shares are taken from the budget less 75 MiB, which keeps their ratio to the heap's limit at every size.

**Tests.** `TestFullBuffersOfLiveVideoFitTheHeapLimit`.

**Cost and limits.** Buffers and the viewer limit shrink by 2% at the default, 7% at 1 GiB and 58% at the minimum.
