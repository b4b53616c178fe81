# A state at its full bitrate

## Question

`state` has run on 60 hosts at a tenth of its bitrate. At 1.5 Mbit/s its 20,000 cameras send 30 Gbit/s, and its feeds take 22 more. The hosts that we can get carry about 220 cameras each,
so the two sites that survive need 90 nodes, and the cluster 135. Does the product stay live there through the loss of a site, does every frame replay, and what grows from 5 subclusters to 12?
One machine has neither the network nor the cores for that. A rehearsal with 9 nodes at the same load per node comes first, to size the hosts.

## The rehearsal

Commit ce968aa3 on 9 node hosts of 6 vCPUs and 8 load hosts of 4, at `--scale 0.0667`. It had no violation, a peak picture age of 415/1,181 ms, and a median node of 0.65 cores.
The node hosts were half idle and passed at most 65,000 packets a second, so the full run uses the same hosts.

`bodycam` had 99.74% on time against a target of 99.9%. An ideal sender at the full bitrate has 99.81% on those two modems, so only the encoders' adaptation can reach that target. At a tenth of the bitrate the modems never mattered.

## The first full run was spoiled

Our own mistake. We allowed 95 s for the set-up, where the manual says 160, and copying the files took most of them. We also read one load host's log instead of all. 42 of the 118 shares missed the start, and five
more failed to register their cameras: 118 concurrent imports compete for one row, every loser plans again, and the unlucky ones reached the request's timeout. The load hosts now register in turn.

The other 71 shares ran while the late ones imported and revoked 28,000 cameras. Their 15 million frames replayed with no violation. Their timings are no result, but the run showed three things.

- Two nodes on starved hosts kept their cameras limited for 40 s while the rest of their subcluster was half idle. Those cameras needed up to 42 s to catch up. Cameras now [move off such a node](../docs/shortage.md#a-node-that-is-too-slow).
- Each node had a link to all 134 others. The mesh took 143 to 198 millicores at three fifths of the load, against 101 to 146 in the rehearsal.
- Positions seemed 46 s old and alerts 70 s late at p99. That was a wrong lead: the consoles waited for the cameras of the missing shares.

## The second run

Commit 52c9870c, with 108 load hosts. One of them had 679 feeds, or 1 Gbit/s, on four vCPUs. It collapsed: its viewers reconnected without a pause, its emulator fell minutes behind, and it never drained. Blocking its viewers'
connections for 40 s did not rescue it, and we ended the run without its result. The other 107 shares had no violation and replayed all 24,965,720 frames, but only 86.4% were on time. Eleven of them lagged.

26 of the 135 node hosts lost a quarter or more of their CPU time to other tenants. Each host's network is a tunnel with one thread, so those passed only 11,000 to 49,000 packets a second, where others passed 70,000.
No packets were lost between the hosts: they waited. The nodes sent 2.4 million packets a second, against 1.35 million for 15 times the rehearsal. Most of the difference was there before the first feed, and matches heartbeats
at the full rate on all 134 links of each node.

| attempt | result |
| --- | --- |
| Let the frames on a link stand in for its heartbeats, and do not count the shortage totals as a use of it (a5c904f8) | On 27 local nodes, with three single nodes paused in turn, the peak picture age was 270/486 ms against 265/476. On 60 hosts, a node's control traffic beyond that of a cluster of 12 fell from 134 to 105 kB/s. **On 135 hosts it gained nothing:** 432 against 416 kB/s. Kept. |
| Move viewers or watched cameras off a node that is over capacity, or let more nodes be degraded | [All three lost](slow-hosts.md). |

The wrong guess was that the feeds keep the links at the full rate. Counters in the local run showed another cause, too late to act on: each stray datagram of an agent that probes an address in another subcluster
marks the links to three members as used for 1.5 s. With 44 cameras for each node, that kept nearly half of the links busy. A node of the state has 370, so it probably keeps all of them. That is the next thing to change.

## The result

Commit a952d6e5, with load hosts of 6 vCPUs and the crowds on the steadiest of them. Six spare node hosts and six spare load hosts, which had lost the most time in a probe, stayed unused. All 108 shares finished, and two lagged.
There was no violation, and all 25,200,000 frames replayed. **It missed every target of latency**: [the figures](../docs/performance.md#a-state). The run took 60 s of capture and 68.5 s of drain, where the links allow 0.25 s at the median.

| from capture, ms | p50 | p99 |
| --- | --- | --- |
| to decodable, ideal sender (the limit) | 49 | 229 |
| to its first byte sent | 1 | 951 |
| to decodable | 241 | 6111 |
| to durable ack | 9019 | 51839 |

| phase, ms | cameras | limit | half | 90% | last | why the last tenth was last |
| --- | --- | --- | --- | --- | --- | --- |
| start to first session | 50000 | 76 | 648 | 1105 | 3131 | 4929 waiting for the nodes, 71 its links; 147 on node 14 |
| node_pause at 20 s to new session, watched | 1845 | 148 | 496 | 888 | 3546 | 174 waiting for the nodes, 11 its links; 32 on node 106 |
| node_pause at 20 s to first newer picture | 1845 | 111 | 1127 | 3079 | 15856 | 135 waiting for the nodes, 44 repeated sessions, 6 its links; 32 on node 106 |
| node_pause at 20 s to new session, unwatched | 15620 | 153 | 1335 | 2115 | 4590 | 1560 waiting for the nodes, 2 its links; 205 on node 22 |
| node_pause at 20 s to first newer durable ack | 7200 | 149 | 3285 | 34193 | 67627 | 601 waiting for the nodes, 119 repeated sessions; 70 on node 81 |
| end of capture to last durable ack | 50000 | 252 | 2586 | 21620 | 68540 | 3616 waiting for the nodes, 822 within twice its limit, 556 repeated sessions, 6 its links; 202 on node 81 |

| millicores: mean (busiest node) | steady, 135 nodes | first fault, 90 nodes | later, 89 nodes |
| --- | --- | --- | --- |
| all CPU time | 818 (2011) | 1173 (2365) | 1023 (2320) |
| computing | 633 (1768) | 939 (2068) | 809 (2072) |
| in the kernel, sending and receiving | 173 (236) | 219 (300) | 198 (275) |
| in the kernel, for files | 13 (65) | 15 (82) | 16 (70) |
| `cluster/mesh` | 201 (295) | 243 (422) | 228 (327) |
| `ingest/shard` | 65 (128) | 133 (240) | 85 (147) |
| `eventloop` | 66 (354) | 67 (367) | 65 (353) |
| `api/live` | 60 (135) | 90 (170) | 94 (176) |
| `ingest` | 51 (93) | 76 (127) | 63 (120) |
| `HTTP and TLS` | 32 (178) | 64 (192) | 43 (223) |
| `shortage/controller` | 40 (57) | 39 (97) | 39 (65) |
| `Go scheduler` | 39 (90) | 46 (95) | 45 (92) |
| `store` | 37 (54) | 40 (85) | 38 (61) |
| `ownership/coordinator` | 15 (38) | 45 (95) | 28 (78) |
| `fanout` | 25 (43) | 31 (65) | 34 (71) |
| `directory` | 21 (583) | 22 (567) | 29 (750) |
| `cluster` | 13 (90) | 14 (82) | 24 (283) |
| `index` | 9 (241) | 9 (192) | 8 (173) |
| `pebble` | 1 (74) | 5 (203) | 3 (138) |

| node hosts, median (worst), % of the time | user | kernel, with the tunnel | disk | stolen | idle | packets a second |
| --- | --- | --- | --- | --- | --- | --- |
| Before the fault | 12 (31) | 35 (41) | 0.2 | 10 (66) | 41 | 51,000 |
| The 5 s from the fault | 16 (34) | 37 (43) | 0.2 | 7 (55) | 36 | 58,000 |

The hosts mostly waited, for their tunnels. 99.6% of the feeds were live before the storms, 98.1% before the site hung, 68% five seconds after that, and 89% after fifteen. The last cameras were last because
the limits had held them back, and they then caught up at their modems' rate. 16 node hosts had lost a quarter or more of their CPU time.

## Is it the hosts or the size?

Both runs on 255 hosts had 86% on time, and 16 to 26 of their node hosts lost a quarter or more of their CPU time. Sets of 140 hosts have been far less disturbed. If 72 such nodes at the same load per node stay live, the
full size failed on its hosts. If they do not, 220 cameras for each survivor are too many for the product.

It is both. Those 72 nodes lost 2% of their time at the median, and had 96.5% on time where an ideal sender has 97.9%. But the site's loss took their pictures to 925/2,607 ms, against 415/1,181 ms for 9 nodes.
A node passed 46,000 packets a second before the fault, against 40,000, and its host's kernel took 35% of the time, against 26%. With 60 nodes at a tenth of the bitrate, the same release [meets every target](cost-of-cluster-size.md#the-third-run).

What stands in the way is therefore packets, not CPU time: a node takes 0.9 cores. The survivors need more packets a second than these hosts pass without a queue, and the links to all other nodes add 15 to 30% to them.
Hosts with a real network adapter should have room for that, but we had none, so that is not measured.
