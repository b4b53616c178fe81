# Figures of commit 8e56d09

The method is that of docs/performance.md.

## Scenarios

No run had a violation. Bold figures miss their target. The bound is for main video alone.

| scenario | on time, % | seeds 9101, 9102 | bound, % | full rate, % | delay p50/p99, ms | uplink over video | other figures |
| --- | --- | --- | --- | --- | --- | --- | --- |
| three-modems | 100 | | 100 | 100.0 | 75/321 | 1.088 | |
| two-modems | 98.39 | | 99.63 | 98.4 | 86/1,229 | 1.085 | |
| two-modems-adaptive | 100 | | 99.57 | 100.0 | 82/485 | 1.086 | |
| skew | 99.91 | | 100 | 99.9 | 81/891 | 1.096 | |
| handover | 99.63 | | 99.98 | 99.6 | 77/978 | 1.105 | |
| driving-traces | 99.63 | | 99.90 | 99.6 | 77/691 | 1.105 | |
| two-modems-low | 99.99 | 99.99, 99.99 | 99.63 | 90.6 | 84/587 | 1.110 | Audio 100% on time; 2.9 switches a minute. |
| weak-coverage | 99.98 | 99.99, 99.99 | 88.46 | 38.8 | 245/878 | 1.207 | Audio 100% on time; 5.4 switches a minute. |
| rural-traces | 97.92 | 97.89, 97.50 | 92.54 | 63.5 | 133/948 | 1.171 | Audio 98.96% on time; 5.0 switches a minute. |
| sudden-congestion | 99.93 | 99.94, 99.97 | 92.68 | 69.5 | 81/883 | 1.144 | Audio 100% on time; 4.0 switches a minute. |
| field-viewers | 99.97 | 99.98, 99.99 | 100 | 98.7 | 78/449 | 1.204 | Slow viewers' picture age: 545 ms at p99. |
| crowded-cell | 100 | 100, 99.99 | 100 | 98.0 | 106/703 | 1.095 | Audio 100% on time; 2.4 switches a minute. |
| node-faults | 100 | | 100 | 100.0 | 77/362 | 1.135 | Peak picture age after a fault: 720 ms at p99, 847 at most. |
| degraded-node | 100 | | 100 | 100.0 | 80/315 | 1.114 | Peak picture age after a fault: 897 ms at p99, 991 at most. |
| quarter-county | 100 | | 99.86 | 100.0 | 88/384 | 1.084 | **234** cameras per core. |

## Cost

| run on one machine | cameras per core | target | median delay, ms |
| --- | --- | --- | --- |
| `quarter-county`, three runs of 15 s on another host | **278-301** | 550 | 87 |
| `quarter-county-direct` | **324** | 750 | 83 |
| 2,000 cameras on 20 nodes | **127** | | 88 |

Cost per camera is not flat. Each node has a fixed cost in polls and writes to its peers, so a few busy nodes cost less than many
idle ones. `county` and `county-failover` nearly fill 32 cores with nodes and simulator, and **miss** several targets there.
`overload.sh` confines the nodes to two cores for 20 s: with 1,600 cameras, which need 4.8, watched feeds are **81%** on time.

### Roofline

Shares are from `perf` on the nodes, with 800 cameras. Times are those shares of 3,500 µs, the cost of a camera-second.

| step | share, % | µs |
| --- | --- | --- |
| system calls: UDP, between nodes, to viewers | 10, 7, 5 | 760 |
| AES | 12 | 430 |
| copies | 7 | 250 |
| allocation and collection | 6 | 200 |
| Go scheduler | 17 | 600 |
| the rest, with no function above 2% | 36 | 1,260 |

System calls and AES alone allow about 840 cameras per core.

Nine 720p feeds for ten minutes (`npm run benchmark -- wall --minutes 10`), with the cluster and a browser with no GPU
on 6 shared cores: the median delay was 210 ms in the first minute and 139 in the last, and the browser's memory stayed
between 1,034 and 1,166 MiB. It drew only 4 to 26 pictures a second per feed, depending on the machine's other load.
