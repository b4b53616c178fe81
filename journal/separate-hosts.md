# The county on separate hosts

## Question

The county has run on one machine, on tmpfs, beside its own load generator. Does it hold when each node has its own CPUs, a
disk with fsync and a network, through the storms, a silent power loss and a degraded node? One machine cannot answer: a
killed process keeps its page cache, and loopback has no packet limit.

## Dividing a scenario among load hosts

| option | for | against |
| --- | --- | --- |
| Cameras and viewers each dealt round-robin; merge the histories | Each viewer has one connection | Capture and delivery are timed by different clocks, which agree to tens of ms: as much as the delay that is measured, and enough for a false `unmarked_delay`. The histories of 10,000 cameras are gigabytes. |
| Feeds follow their camera; merge the totals (chosen) | One clock for every check. A result is a few hundred kB. | Up to one connection per feed, which costs the nodes more than real viewers do. A flash crowd lands on one host. |

A local run gives each modem its own 127.x.y.z address on one socket. Across hosts each needs its own port, so its own socket.

## Runs

Commit 5dfd8d5, default node settings, no load balancer. Each node and load host was a virtual machine with 8 vCPUs and an
8 GiB data disk. Their network is a tunnel in user space that runs on the same vCPUs, with a round trip of 2 ms. One run each.

The county at its full bitrate records 66 GB in the scenario's 44 s, and the eight disks hold 62 GB. So the full counts ran at
300 kbit/s and 15 frames a second, and the full bitrate ran with half the cameras and no faults.

The faults are those of `county`: a 600 ms delay on one carrier, a tower outage for 20% of the cameras, 300 viewers who join one
feed, and 50 replays. One node had 150-350 ms of delay from 14 s to 30 s. Another was cut off and lost its unsynced writes
at 18 s, and returned at 28 s.

| | 2,000 cameras at 1,500 kbit/s, 8 nodes | 4,000 at 300 kbit/s, 8 nodes | 10,000 at 300 kbit/s, 20 nodes |
| --- | --- | --- | --- |
| violations | 0 | 0 | 0 |
| frames captured, acknowledged and replayed | 900,000 | 2,160,000 | 5,400,000 |
| on time, cameras outside the tower outage | 99.990% | 99.993% | 99.997% |
| on time, all (ideal sender) | | 96.36% (96.64%) | 93.34% (93.96%) |
| delay, p50 and p99 | 137, 722 ms | 97, 710 ms | 102, 631 ms |
| join to first frame, p50 and p99 | 31, 145 ms | 20, 218 ms | 35, 183 ms |
| replay to first frame, p50 and p99 | | 421, 1,093 ms | 426, 1,688 ms |
| node processes | 11.0 cores | 10.4 cores | 29.0 cores |
| each healthy host, with its tunnel | 2.5-3.9 cores | 3.1-3.7 cores | 2.6-4.4 cores |
| the kernel's share of that | 61-72% | 56-72% | 57-71% |
| peak RSS | 1,106 MiB | 899 MiB | 1,251 MiB |

What broke: eight load hosts set the cluster's first retention rules at once, and two got a conflict from the clock checkpoint
that was written in the same commit. The checkpoint now has its own.

Left: the replays start while one node is slow and another silent, and miss `county`'s 500 ms. Joins miss its 100 ms. We have
not traced either.

## Repair

A node with 6.2 GB was destroyed on the idle 20 nodes. After the 30 s of `storage.repair_delay`, every frame had two copies again
in 27 s: 230 MB/s on average, and 370 MB/s at the peak. At that average a full node's 49 TB has one copy for 59 h. The default
`storage.repair_mib_per_s` allows no better than 11 h with 19 other nodes, and 29 h with 7.
