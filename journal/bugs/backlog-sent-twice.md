# A fast backlog was sent twice

**Found.** An agent on an unshaped link whose path was relayed sent 179 MB for a backlog of 85 MB, against 95 MB on a direct path.

**Wrong guess.** The relay's queues drop packets. No node had counted a drop. Counters in the sender showed 72,573 of 140,199 packets
declared lost, with no stall, and the direct path did the same once it was fast enough (1.82 times the backlog).

**Cause.** A shard acknowledges an unwatched camera after its whole batch of 64 ms. At 400 Mbit/s that is over 2,000 packets. The receiver
logged 2,048 arrivals, repeats included, and forgot them all when the log was full. The sender takes every packet before an ack's first as lost.
A relay adds its own batching.

**Fix.** The log holds the sender's whole window of 4,096 packets beside the repeats, from one shared constant.

| path | bytes sent over backlog, before | after |
| --- | --- | --- |
| direct | 1.82 | 1.08 |
| relayed | 2.04 | 1.08 |
| TLS | 1.94 | 1.12 |

**Tests.** `TestAcksReportEveryPacketOfAFullWindowThatArrivesInOneBatch`, and `BenchmarkBacklog` in test/networks for the figures.

**Cost.** The log of a path that is this fast can take 84 kB in place of 33 kB.
