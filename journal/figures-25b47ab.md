# Figures of commit 25b47ab

The baseline for journal/data-plane.md, by the method of docs/performance.md.

## Scenarios

No run had a violation. Bold figures miss their target.

| scenario | on time, % | bound, % | delay p50/p99, ms | uplink over video | other figures |
| --- | --- | --- | --- | --- | --- |
| smoke | 98.28 | 98.80 | 73/381 | 1.135 | |
| three-modems | 100 | 100 | 75/321 | 1.091 | Durable ack in 793 ms at p99. |
| two-modems | 98.35 | 99.64 | 84/1,226 | 1.088 | |
| two-modems-adaptive | 99.998 | 99.57 | 82/478 | 1.090 | 1,425 kbit/s on time. |
| skew | 99.93 | 100 | 82/894 | 1.100 | |
| handover | 99.65 | 99.99 | 78/980 | 1.109 | No epoch change. |
| driving-traces | 99.64 | 99.90 | 77/657 | 1.109 | |
| node-faults | 100 | 100 | 79/369 | 1.138 | Peak picture age after a fault: 765 ms at p99, 972 at most. |
| fencing | 99.86 | 100 | 70/354 | 1.134 | Revocation in at most 308 ms. |
| disk-loss | 100 | 100 | 72/281 | 1.112 | Replay starts in 16 ms at p99. |
| tower-outage | 74.60 | 75.36 | 110/1,196 | 1.104 | Live again in 396/1,043 ms. |
| flash-crowd | 100 | 100 | 91/525 | 1.092 | First frame in 3.7/7.8 ms. |
| skew-memory | 99.89 | 100 | 707/1,134 | 1.096 | Peak RSS 368 MiB. |
| skew-budget | 99.98 | 100 | 680/1,110 | 1.140 | Reorder buffers peak at 3.3 MiB. |
| quarter-county | 99.998 | 99.87 | 121/425 | 1.087 | 375 cameras per core. |

With nodes and simulator on 8 cores, shortened runs gave 98.7% for `skew-memory`, and **99.6%** with a durable ack
of **12.7 s** at p99 for `quarter-county`.

### County

The nodes take 13 of the 32 cores and the simulator 11, so the result depends on the machine's host. *Host wait* is
the time for which its cores waited for the host's, set-up included. None of these runs had a violation.
One more, with a host wait of about 900 core-seconds, was stopped after 170 s with no report.

| host wait, core-s | incident/bodycam/dashcam on time, % | live again p99, ms | first frame p50/p99, ms | replay start p99, ms | ack p50, ms | cameras per core |
| --- | --- | --- | --- | --- | --- | --- |
| target | 99/98/85 | 2,000 | 20/1,000 | 500 | 2,500 | 200 |
| 1 | 100/99.8/92.5 | 1,521 | 4/32 | 230 | 821 | 303 |
| 37 | 100/99.6/92.1 | 1,965 | 6/54 | 254 | 888 | 303 |
| 63 | 100/99.8/92.1 | 1,793 | 5/42 | 361 | 842 | 305 |
| 67 | 100/98.4/90.3 | **2,744** | 8/71 | 155 | 991 | 310 |
| 238 | 100/**96.0**/88.6 | **35,668** | 11/85 | 455 | 1,091 | 322 |
| 1,103 (invalid: simulator lag) | **69/68/64** | **79,823** | **25**/682 | **1,220** | **36,798** | 523, shedding |

A feed that is closed before it is live again counts until the end of the run.

### Other seeds

None of these runs with `--seed` had a violation. The first table is from version 0.1.0, on 8 shared cores.

| scenario | on time / bound, %, seed 1001 | seed 1002 | delay p50/p99, ms, seed 1001 | seed 1002 |
| --- | --- | --- | --- | --- |
| three-modems | 100 / 100 | 99.96 / 100 | 77/**390** | 77/**368** |
| two-modems | 98.59 / 99.64 | 98.49 / 99.51 | 85/1,165 | 84/1,206 |
| two-modems-adaptive | 99.99 / 99.64 | 99.99 / 99.51 | 84/517 | 82/514 |
| skew | 99.89 / 100 | 99.86 / 100 | 83/987 | 85/948 |
| handover | 99.37 / 99.86 | 99.62 / 99.92 | 80/949 | 79/877 |
| driving-traces | 99.35 / 99.77 | 99.06 / 99.62 | 78/746 | 79/904 |

In virtual time, two sets of traces that were kept out of all tuning give 99.49% (bound 99.87%) and 99.80% (99.98%).

| figure, ms | target | seed 1001 | 1002 | 1003 | 1004 |
| --- | --- | --- | --- | --- | --- |
| node-faults: peak picture age, p99/max | 1,000/1,500 | 864/1,002 | 723/824 | 804/1,009 | 907/948 |
| fencing: longest revocation | 1,500 | 309 | 311 | 312 | 310 |
| disk-loss: replay's first frame, p99 | 200 | 16 | 20 | 18 | 15 |

### Storms and overload

| run | result |
| --- | --- |
| `agent-restart-storm`: 800 new handshakes | Live again in 937 ms at p99. |
| `cluster-restart`: 8 nodes down for 2 s, 4,000 cameras at 500 kbit/s | No picture older than 7.3 s. |
| `flash-crowd-3000` | 100% on time, first frame in 22 ms at p99, 2.6 node cores. A node refuses viewers beyond about 1,600 per GiB of `memory_mib`. |
| The same with 8 GiB nodes | 12,000 viewers: 100% on time, 81 ms, 7.9 cores. With 24,000 the simulator falls behind and the run is invalid. |
| `overload.sh`: the nodes of `quarter-county` get two cores for 20 s | Watched feeds are 99.5% on time where the nodes need about 4 cores, and 100% where they need 2.7. No violation and no failover. The backlog is uploaded within 6 s of the end of capture. |
| `soak`: 30 min, 1,000 cameras at 50 kbit/s, churn, 8 cores | No violation. RSS is 260-312 MiB at minute 5 and 270-315 at the end. Between crowds, goroutines stay at about 215 and descriptors at 107. |

## Cost

### Roofline

Shares are from `perf record -g` on the nodes of `quarter-county`, on 8 cores. Times are those shares of
2,670 µs, the cost of a camera-second on a quiet host.

| step | share, % | µs |
| --- | --- | --- |
| UDP receive and send calls | 13 | 340 |
| decrypting packets | 5 | 140 |
| reassembly and starting replication | 13 | 350 |
| routing, relay and acks | 8 | 220 |
| replication and fan-out state | 9 | 240 |
| TLS and TCP between nodes | 22 | 590 |
| two disk writes | 6 | 160 |
| viewers' WebSockets | 11 | 290 |
| Go scheduler, collector and the rest | 13 | 340 |

Socket calls, cryptography and disk writes make 1,520 µs, a roofline of about 660 cameras per core.
Copying (`memmove`) is 12% of the total.

### Growth

`quarter-county` cut to 12 s, on tmpfs, with `--scale` and `nodes` changed:

| cameras | nodes | cameras per core | on time, % |
| --- | --- | --- | --- |
| 250 | 3 | 232 | 100 |
| 1,000 | 3 | 362 | 99.99 |
| 2,000 | 3 | 342 | 99.91 |
| 2,000 | 8 | 259 | 99.999 |
| 2,000 | 20 | 157 | 100 |
| 4,000 | 8 | 291 | 99.95 |

Cost per camera is not flat. It follows cameras per node, because each node has a fixed cost in polls and
writes to its peers. A node is at its best with 300 to 700 cameras.

### Sizing

For 1.5 Mbit/s, two copies, 72 h and one server down:

| cameras | busy cores | servers | disk | basis |
| --- | --- | --- | --- | --- |
| 100 | 0.8 | 3 of 2 cores | 10 TB | measured |
| 1,000 | 2.7 | 3 of 8 cores | 97 TB | measured |
| 4,000 | 13-14 | 8 of 8 cores | 389 TB | measured |
| 10,000 | about 50 | 21 of 8 cores | 972 TB | extrapolated |
