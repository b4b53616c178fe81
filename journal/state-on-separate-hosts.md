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

The first run left its nodes' hosts 14% idle during the fault, so the later ones have 8 vCPUs a node. The third and fourth have 8 for each load host too.

## Results

**No run on 60 nodes has had all 40 shares.** The figures of the two below were merged with the check for missing shares disabled. The cameras of a missing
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
  Commit b55afac9 repeats such an election until it has a result. It has not run on separate hosts.

## What went wrong in the runs themselves

- In run 2, three shares failed because 40 hosts set one group's upload policy at once, and the load hosts now retry. A fourth had 64% of its CPU time stolen, never
  had a live feed, and was still draining when we ended it.
- Forty concurrent imports of 2,500 cameras took 90 s in one attempt. In the next, 26 failed with a false report of a lost quorum. Commit ee516ff6 applies them one after another.
- Run 4 therefore started its shares 2 s apart. We left too little time for that, and the last five missed the start.

## Where the time goes

The tables are those of `sim merge`. The tail of the durable acknowledgement is the cameras on demand, which upload only in the drain.

Before the fault, the median node host of run 4 spent 8% of its time in user space, 24% in the kernel, mostly for the tunnel, 0.2% waiting for the disk and 4% stolen. It was idle
for 62%. In the 5 s from the fault those were 14, 26, 0.5, 2 and 54%. The hosts were not busy: a takeover waits for suspicion, the election and its commit.

### Run 4: 60 nodes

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

### Run 3: 12 nodes

| from capture, ms | p50 | p99 |
| --- | --- | --- |
| to decodable, ideal sender (the limit) | 41 | 76 |
| to its first byte sent | 1 | 1 |
| to decodable | 120 | 501 |
| to durable ack | 715 | 38765 |

| phase, ms | cameras | limit | half | 90% | last | why the last tenth was last |
| --- | --- | --- | --- | --- | --- | --- |
| start to first session | 10000 | 76 | 436 | 547 | 920 | 1000 waiting for the nodes; 190 on node 9 |
| node_pause at 20 s to new session, watched | 317 | 148 | 503 | 581 | 732 | 32 waiting for the nodes; 19 on node 4 |
| node_pause at 20 s to first newer picture | 317 | 111 | 661 | 747 | 1009 | 32 waiting for the nodes; 17 on node 4 |
| node_pause at 20 s to new session, unwatched | 2969 | 153 | 1020 | 1495 | 2336 | 297 waiting for the nodes; 49 on node 7 |
| node_pause at 20 s to first newer durable ack | 1299 | 148 | 1602 | 1656 | 2278 | 130 waiting for the nodes; 43 on node 1 |
| end of capture to last durable ack | 10000 | 178 | 1756 | 2615 | 6621 | 997 waiting for the nodes, 3 repeated sessions; 290 on node 1 |

| millicores: mean (busiest node) | steady, 12 nodes | first fault, 8 nodes | later, 8 nodes |
| --- | --- | --- | --- |
| all CPU time | 617 (772) | 1155 (1380) | 825 (1027) |
| computing | 475 (600) | 938 (1145) | 639 (833) |
| in the kernel, sending and receiving | 138 (186) | 197 (240) | 179 (206) |
| in the kernel, for files | 4 (8) | 20 (32) | 7 (13) |
| `ingest/shard` | 58 (87) | 196 (222) | 94 (117) |
| `cluster/mesh` | 82 (108) | 102 (122) | 92 (126) |
| `api/live` | 64 (96) | 107 (162) | 106 (142) |
| `ingest` | 58 (93) | 95 (110) | 89 (128) |
| `HTTP and TLS` | 31 (47) | 84 (117) | 30 (43) |
| `Go scheduler` | 48 (73) | 55 (87) | 45 (77) |
| `eventloop` | 43 (102) | 42 (50) | 47 (76) |
| `directory` | 29 (86) | 36 (107) | 35 (96) |
| `store` | 25 (31) | 38 (67) | 41 (65) |
| `fanout` | 22 (31) | 39 (50) | 34 (49) |
| `etcd` | 5 (21) | 39 (87) | 9 (26) |
| `ownership/replication` | 17 (33) | 35 (55) | 30 (40) |
