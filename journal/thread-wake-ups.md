# Thread wake-ups that do no work

## Problem

`region` took 7.8 to 8.5 cores against a target of 8, and a node of 60 took [1.30 times](cost-of-cluster-size.md) the CPU time of a node of 12. `perf` put a tenth of `region` in the Go scheduler, and
no function of the data plane had [anything left](cost-at-the-limit.md) to give. An idle tick was the next idea on the list. It was the wrong one: the event loop's sleep does not enter the scheduler, and other loops' timers do.

An execution trace of 3 s shows which goroutine runs first on each processor that leaves its idle state. One node of `county` at 0.4 of its size had 766 such starts a second. 421 of them found nothing to run, because each thread that
finds work wakes another. The scheduler and its monitor took 286 millicores on the eight nodes, so a wake-up that finds work costs roughly 90 µs.

## Changes

| change | its own effect, on a node that is no voter and no index node |
| --- | --- |
| A call to an index node polled that node's reachability every 20 ms, and the subscription to alerts is always such a call. The mesh now calls back. | 46 wake-ups a second fell to 0. A call also leaves a suspected node up to 20 ms sooner. |
| Each shortage report woke the controller, although only a port queue can make an update due early. The sender now marks those reports, and the others wait for the next update. | 33 fell to under 7. A divided cluster has more reports. |
| Index senders and the directory's subscription slept for their minimum interval after each call, and then waited for a change. They now wait first. | The senders ran 59 times a second instead of 73. |
| Both followed etcd members were polled every 50 ms under sustained commits, so each node fetched and decoded every commit twice. They now take turns. | The limit is 20 polls a second instead of 40. A commit in a storm can arrive about 10 ms later on average, by calculation. Not measured on 60 nodes. |
| A lane with nothing unacknowledged needs no `SIOCOUTQ`. | The calls had been 16 millicores in `region`. The gain is below the noise. |

Together, that node had 536 starts a second instead of 766. The scheduler of the eight nodes took 195 millicores instead of 255, in single runs on a busy host.

`region`, unshortened, alternating on a quiet machine with 32 AMD EPYC cores. No run had a violation.

| | before (708b553d) | after (c3573617) |
| --- | --- | --- |
| node cores | **8.75**, 7.97, **8.51** | 7.65, 7.98, 7.55 |
| median delay, ms | 70.3, 70.3, 70.1 | 69.7, 70.0, 69.6 |
| failover peak p99, ms | 586, 705, 562 | 668, 578, 595 |
| alert delay p99, ms | 947, 886, 953 | 921, 938, 895 |

The ranges touch, and the medians differ by more than the profiles explain, which is about 4%. The first run was also the first use of that machine's memory, which may have raised it. Three nodes gain little: all are index nodes, and each has two peers.

## What was not built

| idea | why not |
| --- | --- |
| A longer tick on an idle node | It could save 9 millicores, only on a node with no camera. The tick also times the heartbeats' round trips, and proves that the loop runs. |
| Calls between nodes over the mesh's lanes | `region` makes about 1,100 calls a second, half of them pushes to index nodes, for about 1.1 cores in HTTP/2 and the scheduler. That is its largest remaining cost outside video. Lanes would need cancellation, a second path for bodies over 5 MiB, and a priority for alerts against video. |
| Timers that fire together | Each goroutine that becomes runnable still wakes a thread. |
| Checking fan-out's sources on a change of view | It would save 15 wake-ups a second, and would switch sources for lateness that is now too brief to be seen. |
| A radix sort of a shard's batch | The sort is 11 of 2,335 millicores in `quarter-county-direct`. |

## What stands in the way of the cost targets

A new profile of `quarter-county-direct`, on tmpfs and a busy Xeon host, agrees with the last. Of 2,335 millicores:

| cause | millicores |
| --- | --- |
| system calls on sockets | 570 |
| the kernel's work for tmpfs | 223 |
| AES-GCM | 270 |
| copies, and prefetches that wait for memory | 245 |
| the scheduler | 104 |

No other function has 1%. 650 cameras per core need a fifth less than the best run, which is more than all of the scheduler, the index, the calls and repair together.
