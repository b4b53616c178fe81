# The state on separate hosts, with three members

## Question

Does the takeover by promise keep its times when 60 hosts that stall lose a site with 16,000 cameras, and does the [index node's lag](lagging-index-node.md) end?
Both showed only at full size. The pair of clusters and the method are those of [the first runs](state-on-separate-hosts.md).

## Results

One run of commit 7f08958b, beside the last run of the takeover through etcd. No share lagged, and every frame replayed. Bold figures miss their target.

| | 12 nodes, through etcd | 12 nodes | 60 nodes, through etcd | 60 nodes |
| --- | --- | --- | --- | --- |
| CPU time stolen from the median and the worst node host, % | 8, 49 | 1, 13 | 8, 46 | 2, 59 |
| violations | 0 | 0 | 0 | **9** |
| on time, `bodycam`, % | 99.999 | 100 | 99.992 | 99.947 |
| failover peak p50/p99, ms | 682/973 | 440/696 | 752/1,481 | 522/1,051 |
| where the owner was hit, p50 | **776** | 472 | **826** | 574 |
| join to first frame p99, ms | 292 | 154 | **454** | **346** |
| position age p50/p99, ms | 951/2,171 | 887/1,945 | 1,210/**7,950** | 964/2,220 |
| alert delay p99, ms | 267 | 233 | 1,424 | 1,116 |
| replay to first frame p99, ms | 1,491 | 10,857 | 1,794 | 11,436 |
| drain, s | 7.1 | 4.6 | 7.6 | 11.6 |
| the median node, cores | 0.623 | 0.694 | 0.771 | 0.991 |

The hosts of the two runs were not equally disturbed, so the columns compare only roughly. The run found three faults that no run on one machine had shown.

- **Nine frames of two cameras were delivered under a former epoch,** in the second in which the stopped site resumed. No configuration was unsealed, so no former
  owner could have had them accepted. A node's fan-out labeled the frames that it passed on with the epoch of its own route, which a resumed node had not yet learned. That was the only
  code that lowered a label, but the logs do not prove that it was the path taken. Commit 24454f9a changes it.
- **An idle camera's requested footage waited until the lost site returned,** if its replica was there. With no frame in flight, nothing moved its second copy to the standby. Six local nodes reproduced it.
- **The median node of 60 used 1.43 times the CPU time of the median of 12,** against an aim of 1.25, and 1.24 before. The table has what grew with the cluster.

| mean millicores before the fault | 12 nodes | 60 nodes | cause |
| --- | --- | --- | --- |
| writing and reading the lanes | 41 | 90 | A node's viewers watch cameras of every subcluster, so it has links to all 59 others, and each write is smaller. |
| heartbeats | 7 | 43 | The same links. Half of it was encoding the same lists for each peer. |
| the viewers' addresses | 5 | 25 | Each connection, now two for a viewer, sorted all nodes every second. |
| following the control state | 0 | 16 | Cameras left the host that had 59% of its time stolen, and every node decodes every commit. |
| alarms | 3 | 11 | Each console's request joins the states of all nodes. |

## Where the time goes

Before the fault, the median node host of the 60 spent 9% of its time in user space, 24% in the kernel, which includes the tunnel, 0.5% waiting for the disk and 3% stolen. It was idle
for 59%. In the 5 s from the fault those were 16, 26, 0.5, 2 and 53%. The hosts were not busy: a takeover waits for the agent to miss its acks. About two thirds of the unwatched
cameras are idle, and notice the loss only at their next heartbeat.

### 60 nodes

| from capture, ms | p50 | p99 |
| --- | --- | --- |
| to decodable, ideal sender (the limit) | 40 | 77 |
| to its first byte sent | 0 | 1 |
| to decodable | 119 | 503 |
| to durable ack | 738 | 38994 |

| phase, ms | cameras | limit | half | 90% | last | why the last tenth was last |
| --- | --- | --- | --- | --- | --- | --- |
| start to first session | 50000 | 76 | 565 | 721 | 1720 | 5000 waiting for the nodes; 464 on node 15 |
| node_pause at 20 s to new session, watched | 1788 | 149 | 253 | 333 | 538 | 126 waiting for the nodes, 53 within twice its limit; 12 on node 7 |
| node_pause at 20 s to first newer picture | 1788 | 112 | 419 | 525 | 901 | 179 waiting for the nodes; 14 on node 50 |
| node_pause at 20 s to new session, unwatched | 15305 | 153 | 1055 | 1685 | 3736 | 1531 waiting for the nodes; 74 on node 49 |
| node_pause at 20 s to first newer durable ack | 6972 | 149 | 1614 | 2094 | 3252 | 698 waiting for the nodes; 143 on node 49 |
| end of capture to last durable ack | 50000 | 180 | 2400 | 5054 | 11614 | 4966 waiting for the nodes, 34 repeated sessions; 467 on node 5 |

| millicores: mean (busiest node) | steady, 60 nodes | first fault, 40 nodes | later, 40 nodes |
| --- | --- | --- | --- |
| all CPU time | 808 (2152) | 1644 (3234) | 1210 (2207) |
| computing | 640 (1940) | 1378 (2934) | 983 (1982) |
| in the kernel, sending and receiving | 160 (222) | 250 (407) | 207 (303) |
| in the kernel, for files | 8 (48) | 17 (87) | 20 (56) |
| `cluster/mesh` | 135 (274) | 181 (285) | 167 (271) |
| `ingest/shard` | 57 (139) | 198 (320) | 83 (152) |
| `api/live` | 85 (167) | 138 (215) | 136 (205) |
| `HTTP and TLS` | 48 (160) | 121 (292) | 64 (155) |
| `eventloop` | 68 (365) | 96 (315) | 103 (346) |
| `ingest` | 43 (96) | 84 (142) | 67 (102) |
| `ownership/record` | 6 (10) | 84 (125) | 24 (35) |
| `Go scheduler` | 47 (111) | 67 (120) | 54 (105) |
| `garbage collector` | 23 (88) | 69 (172) | 38 (127) |
| `directory` | 37 (477) | 57 (685) | 46 (497) |
| `fanout` | 28 (51) | 55 (100) | 48 (85) |
| `store` | 24 (34) | 40 (80) | 34 (45) |
| `index` | 18 (257) | 20 (237) | 20 (227) |

### 12 nodes

| from capture, ms | p50 | p99 |
| --- | --- | --- |
| to decodable, ideal sender (the limit) | 41 | 76 |
| to its first byte sent | 1 | 1 |
| to decodable | 90 | 372 |
| to durable ack | 676 | 38404 |

| phase, ms | cameras | limit | half | 90% | last | why the last tenth was last |
| --- | --- | --- | --- | --- | --- | --- |
| start to first session | 10000 | 76 | 386 | 459 | 654 | 1000 waiting for the nodes; 108 on node 8 |
| node_pause at 20 s to new session, watched | 378 | 146 | 247 | 320 | 427 | 21 within twice its limit, 17 waiting for the nodes; 9 on node 1 |
| node_pause at 20 s to first newer picture | 378 | 110 | 355 | 437 | 693 | 38 waiting for the nodes; 6 on node 1 |
| node_pause at 20 s to new session, unwatched | 2966 | 153 | 933 | 1587 | 2487 | 297 waiting for the nodes; 49 on node 4 |
| node_pause at 20 s to first newer durable ack | 1353 | 149 | 1594 | 1640 | 2133 | 136 waiting for the nodes; 36 on node 1 |
| end of capture to last durable ack | 10000 | 178 | 1610 | 2083 | 4567 | 998 waiting for the nodes, 2 repeated sessions; 263 on node 0 |

| millicores: mean (busiest node) | steady, 12 nodes | first fault, 8 nodes | later, 8 nodes |
| --- | --- | --- | --- |
| all CPU time | 591 (873) | 1089 (1372) | 788 (990) |
| computing | 462 (671) | 873 (1157) | 610 (817) |
| in the kernel, sending and receiving | 125 (188) | 198 (232) | 167 (196) |
| in the kernel, for files | 4 (14) | 18 (30) | 12 (19) |
| `ingest/shard` | 60 (115) | 172 (247) | 82 (133) |
| `api/live` | 71 (113) | 116 (165) | 125 (187) |
| `cluster/mesh` | 80 (114) | 101 (135) | 82 (105) |
| `HTTP and TLS` | 32 (55) | 82 (115) | 38 (47) |
| `ingest` | 51 (91) | 80 (120) | 67 (117) |
| `Go scheduler` | 35 (59) | 52 (70) | 34 (49) |
| `eventloop` | 30 (45) | 47 (57) | 39 (48) |
| `directory` | 30 (92) | 36 (110) | 32 (84) |
| `store` | 24 (29) | 38 (62) | 36 (42) |
| `fanout` | 24 (36) | 38 (60) | 36 (47) |
