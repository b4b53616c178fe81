# Figures of the live path that were not measured again

These left [Performance](../docs/performance.md) when it was measured anew, because their method needs other hosts or tools. Each names the code that it measured.

## Real agents on other links

Commit 997b6b5. A separate emulator, which shares no code with the simulator and is not in this repository, runs `fieldcam agent` processes over
kernel interfaces. Percent on time, over 10 seeds of 60 s. SRTLA ran on the same link models with the best of eight settings,
no encryption and 25 seeds; its figures in parentheses are from before its 1.4 s receive buffer.

| links | fieldcam | SRTLA |
| --- | --- | --- |
| three modems | 100 | 95.7 (96.9) |
| two modems | 98.1 | 73.1 (86.7) |
| one modem 600 ms slower | 99.9 | 82.2 (85.9) |
| handovers | 99.3 | 69.2 (75.3) |
| driving traces | 97.1 | 86.7 (90.0) |
| median delay in these, ms | 111-122 | 1,451-1,462 |
| bytes over video bytes in these | 1.08-1.10 | 1.21-1.29 |
| two policed SIMs | 99.9-100 | 98 |
| two agents on one vehicle's modems | 95.8 | |
| a TCP upload on each modem: CUBIC, BBR | 85.3, **78.8** | |

## H.264 and H.265 over modems

This was measured when H.265 was added. [Performance](../docs/performance.md#h264-and-h265) describes the clips A and B.

Six real agents with no low-rate stream send A and B to three nodes for 60 s, over emulated modems with 40 ms of delay and 1% loss. Each run has other capacity traces, which are the same for both codecs.
The ranges are over three runs, and for H.264 over both clips. The machine was busy with other work.

| modems, kbit/s each | on time, %: H.264 | H.265, A | H.265, B | median delay, ms: H.264 | H.265, A | H.265, B |
| --- | --- | --- | --- | --- | --- | --- |
| two, 200-3,000 | 98.3-99.5 | 100 | 99.8-100 | 116-120 | 105-106 | 111-115 |
| one, 200-3,000 | 78.0-87.0 | 93.8-97.3 | 84.0-91.3 | 160-246 | 111-113 | 126-140 |
| two, 200-1,200 | 78.5-85.4 | 99.98-100 | 90.7-94.9 | 663-813 | 118-122 | 217-315 |

## Separate hosts

Commit 8e56d09.

[`fieldcam sim load`](../docs/simulator.md#testing-an-installed-cluster) on virtual machines with 8 vCPUs each and default node settings.
Their disks could not hold the full counts at the full bitrate. The two larger runs have the storms of `county`, a node with
150-350 ms of delay and a silent power loss, all at once. Every frame was replayed, and no run had a violation.

| cameras | nodes | on time, outside the tower outage, % | delay p50/p99, ms | first frame p99, ms | node cores | cores per host, 56-72% in the kernel |
| --- | --- | --- | --- | --- | --- | --- |
| 2,000 at 1,500 kbit/s | 8 | 99.990 | 137/722 | **145** | 11.0 | 2.5-3.9 |
| 4,000 at 300 kbit/s and 15 frames/s | 8 | 99.993 | 97/710 | **218** | 10.4 | 3.1-3.7 |
| 10,000 of the same | 20 | 99.997 | 102/631 | **183** | 29.0 | 2.6-4.4 |

The hosts' figures include their network, which is a tunnel in user space. Repair of a destroyed node ran at 230 MB/s. At that
rate a full node's 49 TB has one copy for 59 h; `storage.repair_mib_per_s` sets the limit.

## Saturation

These are single runs on a shared host, of commit 3ca4d82e unless stated. The journal has the curves for [CPU](overload.md) and [packets](packet-rate.md), and the runs on disturbed hosts, which were worse.

| run | watched frames on time, % |
| --- | --- |
| `packet-limit`, with its own seed and another | 99.67, **98.84** |
| `packet-limit-jumbo` | 99.79 |
| The county on [nine virtual machines](packet-rate-on-hosts.md) near their packet limit, with a tower outage (commit 368bcec0) | 96.80, where the bound is 97.21. Cameras outside the outage had 99.87. |
| `scenarios/overload.sh`, which confines three nodes to one core for 20 s, with 1.7 to 2.0 cores of load | 99.81, 99.87 |
| The same with 2.2 and 2.4 cores of load, on another processor | **97.96**, **58.8** |

## Crowds behind the kernel's shaping

At commit cf23985b, `scenarios/shaped-ports.sh` had 99.998 and 99.95% on time with queues of 20 and 10 ms. Acknowledgements took 0.9 and 1.2 s at p99.

## Cost

Commit 997b6b5. Cost per camera is not flat. Each node has a fixed cost in writes to its peers, so 2,000 cameras cost **1.8 to 2.0** times as much on 20 nodes
as on 3.

Beside MediaMTX 1.17.1, with the same H.264 clip on loopback, 80 and 240 cameras, and as many feeds
([method](cost-comparison.md)). This is one run.

| millicores | per added camera | per feed |
| --- | --- | --- |
| fieldcam: three nodes, three paths, two copies | 1.5 | 1.2-1.7 |
| MediaMTX: encrypted SRT in, recording, WHEP out | 15.6 | 5.3-5.4 |

`perf` on the three nodes of `quarter-county-direct`, in µs per camera-second.

| step | µs |
| --- | --- |
| UDP system calls and routing | 343 |
| decrypting datagrams | 91 |
| handshakes, reassembly, acks and replication | 347 |
| the mesh, with its encryption and system calls | 308 |
| viewers | 332 |
| store | 104 |
| event loop, scheduler, collection and the rest | 309 |

System calls, AES and the store allow about 960 cameras per core. [The journal](cost-at-the-limit.md) says what stands in the way.
