# RSS exceeded memory_mib: 128

**Found.** The dataplane tester ran 150 viewers and 60 cameras, within the node's limits, and measured 136 to 143 MiB.

**Cause.** The buffers had shares of the whole budget, although 56 MiB of it are not heap. At 128 MiB they came to twice the heap's limit,
and the node needs about 100 MiB with no viewer.

**Fix.** The shares are taken from the budget less 75 MiB, which keeps their ratio to the heap's limit at every size. That alone left 134
MiB, so the minimum is now 256.

**Tests.** `TestFullBuffersOfLiveVideoFitTheHeapLimit`, and the range in the tests of the configuration.

**Cost and limits.** A node with less than 256 does not start until the setting is raised. Buffers and the viewer limit shrink by 2% at the
default, 7% at 1 GiB and 29% at the minimum.
