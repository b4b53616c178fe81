# The state on separate hosts

## Question

Does a node's cost stay the same when 12 nodes become 60 and the load grows with them, and does `state` keep every promise through
its storms and the loss of a site? One machine cannot answer. It carries 27 nodes at a fifth of the cameras, its nodes wait for the
same cores, and the voters, the index nodes and the control state's mirrors grow only with the whole fleet.

The smallest clusters that answer are 60 nodes of 4 cores with 40 load hosts, and 12 such nodes with 8 load hosts at `--scale 0.2`.

## Method

`state` with its streaming cameras at 150 kbit/s and 10 frames a second, and its 30,000 cameras on demand unchanged. The hosts are virtual
machines whose network is a tunnel in user space on the same vCPUs. At this bitrate a node's host already passes 30,000 to 76,000 packets a second. Sites are
20 ms apart. Each load host runs `fieldcam sim load --profile --manual-faults`, and a script stops site 2's node processes with SIGSTOP. Each column is one run.

The first run left its nodes' hosts 14% idle during the fault, so the later ones have 8 vCPUs a node. From the third on they have 8 for each load host too.

## Results

Commit 74306f56, with both clusters side by side and all shares. Neither run had a violation, and every frame replayed. Bold figures miss their target.

| | 12 nodes, scale 0.2 | 60 nodes |
| --- | --- | --- |
| shares that lagged | none | 36, by 235 ms at p99, which makes the run invalid |
| CPU time stolen from the median and the worst node host, % | 8, 49 | 8, 46 |
| frames replayed, millions | 1.84 | 9.2 |
| on time (ideal sender), % | 97.94 (98.22) | 97.75 (98.12) |
| on time, `bodycam`, which has no tower outage, % | 99.999 | 99.992 |
| failover peak p50/p99, ms | 682/973 | 752/1,481 |
| the same without share 36 | | 741/1,236 |
| where the owner was hit, p50 | **776** | **826** |
| join to first frame p99, ms | 292 | **454** |
| reconnect to live p99, ms | 678 | 855 |
| position age p50/p99, ms | 951/2,171 | 1,210/**7,950** |
| alert delay p50/p99, ms | 176/267 | 193/1,424 |
| drain, s | 7.1 | 7.6 |
| idle camera, kbit/s | 2.18 | 2.37 |
| the median node, cores | 0.623 | 0.771 |
| highest RSS, MiB | 1,056 | 1,948 |

The median node of 60 used 1.239 times the CPU time of the median of 12. The aim is at most 1.25. This is one pair, and the 12 nodes' median was 0.72 cores in run 3, so
the noise is far larger than the distance from that aim. The mesh and the index nodes are what grows: `directory` takes up to 0.9 cores on an index node.

No election followed the fault in either run, so the loss of etcd's leader with its site was measured only in run 4. We have not traced the tail of the position age, or the
joins. A few positions were about 30 s old on 12 nodes too.

## Earlier runs

Neither earlier run on 60 nodes had all 40 shares. Their figures were merged with the check for missing shares disabled. The cameras of a missing
share never appear, so those runs have no valid tail of position age or alert delay. No run had a violation, and every frame of every finished share replayed.

| | 1 | 2 | 3 | 4 |
| --- | --- | --- | --- | --- |
| commit | 38ce9883 | 588ac2f5 | b82e8c88 | b82e8c88 |
| nodes; scale | 12; 0.2 | 60; 1 | 12; 0.2 | 60; 1 |
| shares that finished | 8 of 8 | 36 of 40 | 8 of 8 | 35 of 40 |
| shares that lagged | 2, 7, 8 | 3, 4, 11, 12, 14, 19, 32, 37, 38 | none | 35 |
| CPU time stolen from the median and the worst node host, % | 5, 64 | 13, 52 | 11, 40 | 3, 37 |
| frames replayed, millions | 1.84 | 8.28 | 1.84 | 8.05 |
| on time (ideal sender), % | 95.06 (98.22) | 97.62 (98.01) | 97.94 (98.22) | 97.01 (97.88) |
| on time, `bodycam`, which has no tower outage, % | 96.42 | 99.954 | 100 | 99.55 |
| failover peak p50/p99, ms | 2,875/3,510 | 767/1,656 | 668/931 | 1,678/2,208 |
| the same without the shares that lagged | 3,086/3,424 | 720/1,292 | | 1,665/2,218 |
| where the owner was hit, p50 | 3,205 | 858 | 756 | 1,814 |
| join to first frame p99, ms | 2,086 | 524 | 222 | 557 |
| position age p50/p99, ms | 1,059/7,930 | 1,067 | 987/2,169 | 1,066 |
| alert delay p50/p99, ms | 215/6,128 | 217 | 166/269 | 206 |
| drain, s | 36.6 | 16.0 | 6.6 | 9.6 |
| idle camera, kbit/s | 3.14 | 2.81 | 2.08 | 2.66 |
| epoch changes | 27,903 | 94,120 | 9,814 | 54,660 |
| the median node, cores | 0.97 | 1.01 | 0.72 | 0.81 |
| highest RSS, MiB | 1,157 | 2,942 | 1,001 | 2,033 |

The median node of run 4 used 1.12 times the CPU time of run 3's, with 87.5% of its load for each node. If all of its time grew with the load, the ratio at
full load would be 1.29. The aim of at most 1.25 lies between the two, so these runs do not show it. Before the fault the mean node used 627 millicores
against 617. What differs is the mesh, 123 against 82, and the three index nodes, which reach 1.6 cores.

## Why the slow runs were slow

- **Run 1.** With one site gone, four of six voters means all four, and one of them had 64% of its CPU time stolen. Most takeovers committed after 2.6 s. We first
  blamed a stalling leader; the logs showed that the leadership had moved half a minute earlier. Stalls also moved thousands of cameras before any fault.
  [stalling-voters.md](stalling-voters.md) and [stalling-hosts.md](stalling-hosts.md) have the changes. In run 4, 146 cameras moved in the 20 s before the fault.
- **Run 2.** Every node decodes every ownership commit, and there were 52,000 in 20 s with no fault: 8% of all CPU time. In run 4 that is under 2%.
- **Run 4.** The stopped site had etcd's leader. The first suspicion came after 0.17 s and the forced election after 0.47 s, but the first takeover was logged after 1.35 s.
  Commit b55afac9 repeats such an election until it has a result. No later run on separate hosts has needed it.

## What went wrong in the runs themselves

- In run 2, three shares failed because 40 hosts set one group's upload policy at once, and the load hosts now retry. A fourth had 64% of its CPU time stolen, never
  had a live feed, and was still draining when we ended it.
- Forty concurrent imports of 2,500 cameras took 90 s in one attempt. In the next, 26 failed with a false report of a lost quorum. Commit ee516ff6 applies them one after another.
- Run 4 therefore started its shares 2 s apart. We left too little time for that, and the last five missed the start.

## Where the time goes

The tables are those of `sim merge`. The tail of the durable acknowledgement is the cameras on demand, which upload only in the drain.

Before the fault, the median node host of the last 60 spent 7% of its time in user space, 23% in the kernel, which includes the tunnel, 0.3% waiting for the disk and 9% stolen. It was idle
for 55%. In the 5 s from the fault those were 15, 26, 0.4, 5 and 50%. The hosts were not busy: a takeover waits for suspicion and for its commit.

### 60 nodes, commit 74306f56

| from capture, ms | p50 | p99 |
| --- | --- | --- |
| to decodable, ideal sender (the limit) | 40 | 77 |
| to its first byte sent | 0 | 1 |
| to decodable | 122 | 628 |
| to durable ack | 721 | 38601 |

| phase, ms | cameras | limit | half | 90% | last | why the last tenth was last |
| --- | --- | --- | --- | --- | --- | --- |
| start to first session | 50000 | 76 | 542 | 709 | 2176 | 5000 waiting for the nodes; 710 on node 59 |
| node_pause at 20 s to new session, watched | 1740 | 149 | 513 | 654 | 1334 | 174 waiting for the nodes; 49 on node 22 |
| node_pause at 20 s to first newer picture | 1740 | 111 | 687 | 935 | 2351 | 170 waiting for the nodes, 4 repeated sessions; 49 on node 22 |
| node_pause at 20 s to first newer durable ack | 6649 | 149 | 1636 | 3054 | 4162 | 665 waiting for the nodes; 112 on node 37 |
| node_pause at 20 s to new session, unwatched | 14808 | 153 | 1923 | 2858 | 4554 | 1481 waiting for the nodes; 199 on node 22 |
| end of capture to last durable ack | 50000 | 178 | 1661 | 2447 | 7566 | 4941 waiting for the nodes, 59 repeated sessions; 571 on node 37 |

| millicores: mean (busiest node) | steady, 60 nodes | first fault, 40 nodes | later, 40 nodes |
| --- | --- | --- | --- |
| all CPU time | 683 (1616) | 1403 (2296) | 859 (1722) |
| computing | 539 (1427) | 1167 (2064) | 675 (1564) |
| in the kernel, sending and receiving | 135 (222) | 216 (337) | 171 (238) |
| in the kernel, for files | 9 (54) | 20 (60) | 12 (54) |
| `cluster/mesh` | 112 (201) | 150 (230) | 129 (206) |
| `ingest/shard` | 40 (83) | 152 (240) | 53 (114) |
| `HTTP and TLS` | 41 (115) | 118 (277) | 39 (122) |
| `api/live` | 56 (129) | 98 (177) | 100 (185) |
| `eventloop` | 62 (358) | 79 (372) | 69 (371) |
| `Go scheduler` | 51 (116) | 68 (120) | 45 (93) |
| `ownership/record` | 8 (16) | 72 (130) | 5 (11) |
| `ingest` | 37 (87) | 71 (152) | 56 (99) |
| `garbage collector` | 21 (94) | 63 (155) | 27 (129) |
| `cluster` | 18 (61) | 60 (140) | 20 (119) |
| `directory` | 37 (646) | 43 (540) | 52 (894) |
| `store` | 22 (31) | 31 (55) | 37 (51) |
| `fanout` | 20 (42) | 41 (97) | 35 (69) |
| `etcd` | 8 (88) | 29 (345) | 6 (84) |
| `index` | 14 (204) | 14 (137) | 14 (159) |

### 12 nodes, commit 74306f56

| from capture, ms | p50 | p99 |
| --- | --- | --- |
| to decodable, ideal sender (the limit) | 41 | 76 |
| to its first byte sent | 1 | 1 |
| to decodable | 117 | 504 |
| to durable ack | 714 | 38437 |

| phase, ms | cameras | limit | half | 90% | last | why the last tenth was last |
| --- | --- | --- | --- | --- | --- | --- |
| start to first session | 10000 | 76 | 431 | 536 | 825 | 1000 waiting for the nodes; 166 on node 10 |
| node_pause at 20 s to new session, watched | 356 | 146 | 494 | 576 | 797 | 36 waiting for the nodes; 22 on node 10 |
| node_pause at 20 s to first newer picture | 356 | 110 | 663 | 793 | 1216 | 36 waiting for the nodes; 23 on node 10 |
| node_pause at 20 s to new session, unwatched | 2971 | 152 | 1342 | 1828 | 2318 | 298 waiting for the nodes; 88 on node 10 |
| node_pause at 20 s to first newer durable ack | 1313 | 147 | 1615 | 2144 | 2704 | 132 waiting for the nodes; 118 on node 10 |
| end of capture to last durable ack | 10000 | 178 | 1617 | 2143 | 7120 | 1000 waiting for the nodes; 478 on node 10 |

| millicores: mean (busiest node) | steady, 12 nodes | first fault, 8 nodes | later, 8 nodes |
| --- | --- | --- | --- |
| all CPU time | 457 (757) | 944 (1354) | 664 (882) |
| computing | 357 (577) | 761 (1079) | 513 (663) |
| in the kernel, sending and receiving | 93 (171) | 160 (250) | 142 (209) |
| in the kernel, for files | 7 (13) | 22 (37) | 9 (12) |
| `ingest/shard` | 30 (61) | 153 (220) | 61 (93) |
| `cluster/mesh` | 59 (95) | 78 (127) | 66 (86) |
| `api/live` | 45 (79) | 87 (137) | 82 (121) |
| `ingest` | 36 (68) | 72 (122) | 63 (95) |
| `Go scheduler` | 44 (96) | 57 (82) | 50 (75) |
| `HTTP and TLS` | 26 (51) | 63 (85) | 29 (45) |
| `eventloop` | 31 (88) | 46 (72) | 46 (78) |
| `directory` | 26 (70) | 27 (85) | 32 (83) |
| `store` | 21 (31) | 28 (42) | 39 (44) |
| `etcd` | 5 (23) | 36 (100) | 9 (31) |
| `garbage collector` | 10 (17) | 32 (52) | 11 (19) |
| `fanout` | 14 (29) | 24 (37) | 28 (47) |

### Run 4: 60 nodes, with the leader's site stopped

| from capture, ms | p50 | p99 |
| --- | --- | --- |
| to decodable, ideal sender (the limit) | 42 | 79 |
| to its first byte sent | 0 | 301 |
| to decodable | 131 | 1339 |
| to durable ack | 732 | 38928 |

| phase, ms | cameras | limit | half | 90% | last | why the last tenth was last |
| --- | --- | --- | --- | --- | --- | --- |
| start to first session | 43750 | 76 | 530 | 664 | 1136 | 4375 waiting for the nodes; 153 on node 28 |
| node_pause at 20 s to new session, watched | 1505 | 148 | 1416 | 1543 | 1640 | 151 waiting for the nodes; 37 on node 6 |
| node_pause at 20 s to first newer picture | 1505 | 111 | 1689 | 1861 | 2467 | 151 waiting for the nodes; 38 on node 58 |
| node_pause at 20 s to first newer durable ack | 5933 | 149 | 2644 | 4580 | 6633 | 594 waiting for the nodes; 52 on node 58 |
| node_pause at 20 s to new session, unwatched | 13111 | 153 | 4194 | 5657 | 12244 | 1312 waiting for the nodes; 107 on node 58 |
| end of capture to last durable ack | 43750 | 178 | 2124 | 3548 | 9568 | 4030 waiting for the nodes, 345 repeated sessions; 247 on node 27 |

| millicores: mean (busiest node) | steady, 55 nodes | first fault, 37 nodes | later, 37 nodes |
| --- | --- | --- | --- |
| all CPU time | 627 (1571) | 1419 (2542) | 920 (1901) |
| computing | 484 (1370) | 1155 (2195) | 731 (1693) |
| in the kernel, sending and receiving | 138 (213) | 249 (312) | 175 (259) |
| in the kernel, for files | 5 (25) | 16 (57) | 14 (39) |
| `ingest/shard` | 41 (105) | 189 (277) | 67 (123) |
| `cluster/mesh` | 123 (223) | 177 (359) | 146 (248) |
| `ingest` | 40 (95) | 104 (167) | 58 (105) |
| `HTTP and TLS` | 27 (125) | 103 (210) | 43 (123) |
| `api/live` | 55 (141) | 90 (140) | 91 (139) |
| `eventloop` | 57 (333) | 73 (390) | 60 (371) |
| `Go scheduler` | 39 (85) | 67 (135) | 46 (113) |
| `ownership/record` | 1 (3) | 58 (90) | 12 (19) |
| `garbage collector` | 16 (71) | 55 (125) | 28 (95) |
| `directory` | 32 (385) | 40 (447) | 42 (447) |
| `store` | 22 (30) | 28 (42) | 37 (49) |
| `fanout` | 19 (45) | 33 (65) | 32 (79) |
| `cluster` | 6 (28) | 39 (122) | 27 (157) |
| `index` | 17 (207) | 15 (175) | 19 (210) |
| `etcd` | 3 (58) | 23 (365) | 7 (97) |
