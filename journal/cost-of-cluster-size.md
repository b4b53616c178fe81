# What a node pays for the size of its cluster

## Question

The median node of 60 used [1.43 times](state-with-three-members.md) the CPU time of the median of 12, at the same load per node. What is left of that after the first
fixes, by function, and do the frames under a former epoch recur? One machine cannot run 60 nodes at that load, so this needs the same pair of clusters on separate hosts.

## The first run was spoiled

Commit 726db1e4. The hosts were far more disturbed than before: the median node host had 18% of its CPU time stolen, and three of the 40 load hosts had 56-60%. Those three had no live feed for most of the run, reconnected
without a pause, and had not drained after four minutes, so the run has no verdict. The cluster of 12 had no violation, a peak picture age of 495/788 ms, and a median node of 0.71 cores. The median of the 60 was 1.06.

Its profiles still show what grows. The table has interquartile means over the nodes, weighted by the phases' lengths. A mean over all nodes had misled before: one starved node gave `eventloop` 38 millicores too many.
The cost after the fault weighs as much as the steady one, which the first analysis had left out.

| millicores more on 60 nodes than on 12 | | change |
| --- | --- | --- |
| 63 | the shards | None: probably the resends of the three starved load hosts. The run before had 9 in the last phase. |
| 50 | writing and reading the lanes | Fan-out to 16 nodes outside the subcluster had one frame in each write. |
| 37 | following the control state, 17 of it decoding JSON | Another decoder takes 6 µs for a record instead of 17. |
| 30 | TLS handshakes | None: mostly the viewers of the starved hosts. |
| 24 | heartbeats and the mesh's view | Links that carry nothing have a tenth of the heartbeats. |
| 13 each | the state's journal; the coordinator's scan of groups; shortage reports | None. |
| 6 | alarms | None. A cache would let an alarm lag behind the change that ends it. |

Every node still had links to all 59 others, although fan-out needs only 16 outside the subcluster. The wrong guess was the viewers' second connections. It was about six stray datagrams a second,
from agents that probe their addresses in other subclusters: each opens links to three members for 30 s. A shorter idle timeout would replace heartbeats by TLS handshakes, so such a link now stays open and goes quiet.

The run is repeated with these changes, and with spare hosts: those that lose the most time in a probe of 6 s stay unused.

## The second run

Commit 6d5838c4, which also writes the urgent lanes to other subclusters only every 16 ms. No share lagged, no run had a violation, and every frame replayed. The probe helped little: hosts that had lost
under 5% in it later lost up to 58%. Bold figures miss their target.

| | 12 nodes | 60 nodes | 60 nodes at 7f08958b |
| --- | --- | --- | --- |
| CPU time stolen from the median and the worst node host, % | 10, 23 | 9, 55 | 2, 59 |
| violations | 0 | 0 | **9** |
| on time, `bodycam`, % | 100 | 99.981 | 99.947 |
| failover peak p50/p99, ms | 409/651 | 475/1,177 | 522/1,051 |
| where the owner was hit, p50 | 470 | 566 | 574 |
| join to first frame p99, ms | 168 | **353** | **346** |
| position age p99, ms | 1,991 | 2,187 | 2,220 |
| alert delay p99, ms | 401 | 625 | 1,116 |
| replay to first frame p99, ms | 1,451 | 3,193 | 11,436 |
| drain, s | 4.6 | **21.1** | 11.6 |
| the median node, cores | 0.692 | **0.901** | 0.991 |

The ratio fell from 1.43 to **1.30**, and the aim is 1.25: 36 millicores less. The profiles cannot find that amount, because they count too little of short bursts: they have 81% of the process's
CPU time on the 12 nodes before the fault, and 93% on the 60. What is known to stand in the way:

- Both clusters' nodes get the same number of datagrams, but those of the 60 send 19-27% more bytes on the urgent lane. Five times as many cameras share fewer feeds on each node.
- A site's loss rewrites the records of all 50,000 connected cameras, and every node follows, journals and indexes each commit. That is about 45 millicores over the run.
- Each node has 20 links at the full rate of heartbeats to its subcluster, the voters and the index nodes, and about 16 to the sources of its feeds. A node of the 12 has 11.

Before the fault, the median node host of the 60 spent 9% of its time in user space, 23% in the kernel, which includes the tunnel, 0.2% waiting for the disk and 10% stolen. It was idle for 54%.
In the 5 s from the fault those were 14, 25, 0.2, 10 and 48%. The hosts were not busy: a takeover waits for the agent to miss its acks.

| from capture, ms | p50 | p99 |
| --- | --- | --- |
| to decodable, ideal sender (the limit) | 40 | 77 |
| to its first byte sent | 0 | 1 |
| to decodable | 113 | 584 |
| to durable ack | 759 | 39256 |

| phase, ms | cameras | limit | half | 90% | last | why the last tenth was last |
| --- | --- | --- | --- | --- | --- | --- |
| start to first session | 50000 | 76 | 482 | 625 | 1802 | 5000 waiting for the nodes; 195 on node 41 |
| node_pause at 20 s to new session, watched | 1710 | 148 | 278 | 424 | 887 | 169 waiting for the nodes, 2 within twice its limit; 57 on node 59 |
| node_pause at 20 s to first newer picture | 1710 | 111 | 420 | 591 | 1750 | 171 waiting for the nodes; 41 on node 59 |
| node_pause at 20 s to new session, unwatched | 14695 | 153 | 1019 | 1603 | 3750 | 1470 waiting for the nodes; 86 on node 41 |
| node_pause at 20 s to first newer durable ack | 6735 | 148 | 1623 | 2105 | 4161 | 674 waiting for the nodes; 121 on node 21 |
| end of capture to last durable ack | 50000 | 179 | 2581 | 5079 | 21147 | 4878 waiting for the nodes, 122 repeated sessions; 485 on node 41 |

| millicores: mean (busiest node) | steady, 60 nodes | first fault, 40 nodes | later, 40 nodes |
| --- | --- | --- | --- |
| all CPU time | 812 (1851) | 1381 (2274) | 1073 (1945) |
| computing | 634 (1607) | 1135 (2009) | 851 (1669) |
| in the kernel, sending and receiving | 162 (226) | 228 (330) | 200 (267) |
| in the kernel, for files | 16 (64) | 18 (45) | 22 (61) |
| `cluster/mesh` | 123 (208) | 159 (257) | 142 (222) |
| `ingest/shard` | 60 (131) | 170 (280) | 93 (187) |
| `api/live` | 73 (135) | 124 (197) | 122 (217) |
| `HTTP and TLS` | 49 (164) | 95 (197) | 54 (150) |
| `Go scheduler` | 59 (133) | 69 (135) | 62 (138) |
| `ingest` | 54 (92) | 81 (142) | 75 (128) |
| `eventloop` | 53 (278) | 67 (285) | 59 (281) |
| `directory` | 37 (447) | 47 (495) | 43 (482) |
| `fanout` | 30 (58) | 55 (95) | 48 (92) |
| `garbage collector` | 20 (82) | 51 (130) | 30 (113) |
| `store` | 30 (43) | 49 (87) | 43 (63) |
| `index` | 17 (212) | 19 (197) | 17 (183) |
| `etcd` | 7 (127) | 17 (247) | 8 (113) |

## The third run

Commit a5c904f8, which has [fewer wake-ups](thread-wake-ups.md) and [fewer heartbeats](state-at-full-size.md#the-second-run), on hosts with 6 vCPUs. No share lagged, no run had a violation, every frame replayed, and the 60 nodes met every target of `state`
([figures](../docs/performance.md#a-state)). The median node took 0.677 cores against 0.586, a ratio of **1.16**.

These hosts were far quieter than those of the second run: the median node host lost 1% of its time, and the worst 46%. Even the 12 nodes took 15% less CPU time. So this one run does not show how much of the gain is the code's.

| from capture, ms | p50 | p99 |
| --- | --- | --- |
| to decodable, ideal sender (the limit) | 40 | 77 |
| to its first byte sent | 0 | 1 |
| to decodable | 99 | 384 |
| to durable ack | 717 | 38601 |

| phase, ms | cameras | limit | half | 90% | last | why the last tenth was last |
| --- | --- | --- | --- | --- | --- | --- |
| start to first session | 50000 | 76 | 437 | 543 | 875 | 5000 waiting for the nodes; 250 on node 49 |
| node_pause at 20 s to new session, watched | 1608 | 149 | 233 | 300 | 478 | 88 within twice its limit, 73 waiting for the nodes; 10 on node 52 |
| node_pause at 20 s to first newer picture | 1608 | 112 | 349 | 437 | 815 | 161 waiting for the nodes; 29 on node 40 |
| node_pause at 20 s to new session, unwatched | 15016 | 153 | 943 | 1488 | 3432 | 1502 waiting for the nodes; 53 on node 18 |
| node_pause at 20 s to first newer durable ack | 6599 | 149 | 1597 | 1688 | 2662 | 659 waiting for the nodes, 1 repeated sessions; 78 on node 49 |
| end of capture to last durable ack | 50000 | 178 | 1690 | 3074 | 7640 | 4994 waiting for the nodes, 6 repeated sessions; 315 on node 33 |

| millicores: mean (busiest node) | steady, 60 nodes | first fault, 40 nodes | later, 40 nodes |
| --- | --- | --- | --- |
| all CPU time | 583 (1714) | 1146 (2272) | 841 (2050) |
| computing | 451 (1517) | 941 (2020) | 657 (1789) |
| in the kernel, sending and receiving | 124 (200) | 180 (275) | 157 (241) |
| in the kernel, for files | 8 (44) | 26 (62) | 27 (73) |
| `cluster/mesh` | 96 (168) | 120 (217) | 113 (207) |
| `ingest/shard` | 44 (103) | 127 (240) | 71 (141) |
| `api/live` | 56 (149) | 101 (190) | 96 (191) |
| `HTTP and TLS` | 30 (116) | 88 (197) | 37 (101) |
| `eventloop` | 46 (282) | 61 (320) | 57 (301) |
| `ingest` | 39 (86) | 60 (107) | 52 (103) |
| `directory` | 33 (434) | 45 (490) | 42 (512) |
| `fanout` | 24 (63) | 47 (97) | 36 (71) |
| `store` | 24 (37) | 42 (75) | 45 (61) |
| `garbage collector` | 11 (79) | 43 (135) | 19 (83) |
| `Go scheduler` | 28 (64) | 39 (75) | 32 (81) |
| `index` | 15 (205) | 18 (185) | 17 (214) |
| `etcd` | 3 (51) | 19 (225) | 7 (83) |

Before the fault, the median node host spent 10% of its time in user space, 29% in the kernel and 0.1% waiting for the disk, and was idle for 57%. In the 5 s from the fault those were 17, 33, 0.2 and 46%.
