# RSS exceeded memory_mib: 128

**Found.** The dataplane tester ran 150 viewers and 60 cameras, within the node's limits, and measured 136 to 143 MiB.

**Cause.** The buffers had shares of the whole budget, although 56 MiB of it are not heap. At 128 MiB they came to twice the heap's limit,
and the node needs about 100 MiB with no viewer.

**Partial fix.** The shares are taken from the budget less 75 MiB, which keeps their ratio to the heap's limit at every size.

**Test.** `TestFullBuffersOfLiveVideoFitTheHeapLimit`.

**Cost.** Buffers and the viewer limit shrink by 2% at the default, 7% at 1 GiB, 29% at 256 MiB and 58% at the minimum.

**What remains.** The tester's load then took 134 MiB. A minimum of 256 was tried and undone: it kept a node with a documented setting, such as a small
`voter_only` one, from starting after an upgrade. No test shows the excess every time. Simulations of 9 s with two nodes and 60 cameras took 117 MiB
with 160 viewers, and 127.8 to 128.1 MiB with 300 slow ones and a link outage. With 150 cameras they took 138 to 163 MiB and 23 to 46 s on a busy machine.
