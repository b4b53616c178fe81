# Where the time goes in `region`

    fieldcam sim scenarios/region.json --profile --measure-idle

Commit c44d966a, the first with subclusters, index nodes and the consoles' view, on a quiet machine with 32 AMD EPYC cores. The first two tables are from one run, and the third
from another. Both were 100% on time with no violation, a failover peak of 774 ms at p99, and 9.1 and 9.0 node cores. The simulator took 5.9 cores, and lagged 6 ms at p99.
[simulator.md](../docs/simulator.md#where-the-time-goes) says how each limit is counted.

| from capture, ms | p50 | p99 |
| --- | --- | --- |
| to decodable, ideal sender (the limit) | 39 | 76 |
| to its first byte sent | 0 | 1 |
| to decodable | 68 | 301 |
| to durable ack | 607 | 1549 |

| phase, ms | cameras | limit | half | 90% | last | why the last tenth was last |
| --- | --- | --- | --- | --- | --- | --- |
| start to first session | 4000 | 75 | 234 | 288 | 508 | 400 waiting for the nodes; 22 on node 23 |
| node_pause at 10 s to new session, watched | 365 | 149 | 453 | 511 | 613 | 37 waiting for the nodes; 16 on node 6 |
| node_pause at 10 s to first newer picture | 365 | 112 | 556 | 619 | 776 | 37 waiting for the nodes; 9 on node 16 |
| node_pause at 10 s to new session, unwatched | 970 | 149 | 768 | 888 | 1032 | 97 waiting for the nodes; 11 on node 7 |
| node_pause at 10 s to first newer durable ack | 1335 | 149 | 1199 | 1698 | 2187 | 134 waiting for the nodes; 16 on node 1 |
| end of capture to last durable ack | 4000 | 75 | 652 | 690 | 2669 | 400 waiting for the nodes; 48 on node 18 |

| millicores: mean (busiest node) | steady, 27 nodes | first fault, 18 nodes | later, 18 nodes | idle, 27 nodes |
| --- | --- | --- | --- | --- |
| all CPU time | 199 (464) | 306 (557) | 357 (637) | 60 (134) |
| computing | 144 (346) | 229 (395) | 265 (468) | 49 (92) |
| in the kernel, sending and receiving | 52 (108) | 73 (150) | 84 (159) | 11 (40) |
| in the kernel, for files | 3 (16) | 5 (12) | 8 (11) | 1 (4) |
| threads waiting for a core | 214 (388) | 379 (527) | 546 (792) | 43 (89) |
| threads waiting for the disk | 39 (167) | 53 (250) | 67 (164) | 18 (118) |
| `cluster/mesh` | 36 (82) | 42 (87) | 48 (84) | 12 (28) |
| `HTTP and TLS` | 16 (57) | 28 (62) | 45 (93) | 7 (20) |
| `Go scheduler` | 22 (51) | 17 (27) | 27 (45) | 16 (36) |
| `api/live` | 12 (37) | 23 (50) | 25 (63) | 0 (0) |
| `ingest/shard` | 9 (37) | 25 (50) | 17 (38) | 0 (6) |
| `eventloop` | 13 (82) | 16 (50) | 15 (51) | 2 (20) |
| `api/camera_view.go` | 11 (19) | 19 (30) | 18 (29) | 0 (0) |
| `ingest` | 10 (33) | 19 (50) | 17 (37) | 0 (4) |
| `directory` | 9 (52) | 11 (72) | 9 (49) | 1 (8) |
| `cluster` | 3 (9) | 6 (12) | 20 (39) | 3 (12) |
| `etcd` | 3 (31) | 7 (47) | 15 (109) | 3 (26) |
| `index` | 9 (51) | 8 (37) | 9 (48) | 2 (6) |
| `upload` | 0 (0) | 0 (2) | 0 (1) | 6 (12) |
| `garbage collector` | 3 (13) | 9 (27) | 8 (17) | 1 (14) |
| `store` | 6 (10) | 9 (15) | 12 (17) | 3 (14) |

The median delay is within twice its limit. A takeover is five times its limit, with a short tail, on nodes that use a third of a core: it waits for suspicion and for etcd.
The mesh is the largest single cost. Alerts took 1.75 s at p99 and a replay's first frame 1.2 s, both in clients whose node hung.

## Three nodes

`quarter-county` on tmpfs, alternating on the same machine, three runs each:

| | ee665e8 | 000a577d |
| --- | --- | --- |
| node cores | 1.82, 1.92, 1.84 | 1.86, 1.89, 2.03 |
| on time, % | 100 | 100 |
| delay p99, ms | 371, 360, 362 | 379, 359, 365 |
| frozen, % | 0.46, 0.40, 0.46 | 0.63, 0.49, 0.59 |

The frozen share is higher in each pair, and we have not found why. Sender and receiver give identical results in virtual time on both commits.
