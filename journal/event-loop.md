# One event loop

## Problem

Reads of the mesh were polled, but each write to a peer or a viewer woke a goroutine, and with it a thread. Three nodes
with 1,000 cameras made 21,400 context switches a second, and the Go scheduler took 18% of their CPU. The goals were 550
cameras per core, 650 with no balancer, and 2,000 cameras on 20 nodes for at most 1.25 times their cost on three.

**Cost fell by a third, and the median delay did not rise behind a balancer. All three goals are missed.**

## Design

docs/architecture.md has the order of a tick. These decisions are not obvious from it.

- **A write never blocks.** What the kernel refuses becomes the connection's backlog, and its owner encrypts nothing more
  until that is sent. A viewer that stalls in a 4 MiB frame holds a reference to it and at most 52 KiB of its own.
- **TLS and WebSocket stay in their libraries.** Their blocking read loops run as coroutines inside the tick.
- **The control lane is read outside the loop,** and its sender writes it at once. Its handlers take the coordinator's
  lock, and a heartbeat must not wait behind video.
- **Any worker starts a tick that is due,** between two tasks, so no timer goroutine exists. The price is that a task
  which blocks the only worker stops the loop. The mesh then suspends its heartbeats: with one of three loops blocked for
  10 s, the picture age of 12 feeds peaked at 1.1 s.
- **The idle loop sleeps in `nanosleep` and keeps its scheduler slot,** for which the node adds one to `GOMAXPROCS`.

## Measurements

`quarter-county` cut to 10 s, alternating on one quiet host of 32 cores.

| variant | cameras per core | median delay, ms | join, p50, ms |
| --- | --- | --- | --- |
| 8e56d09 | 288, 307, 304 | 87 | 4 |
| event loop, with extents and larger datagrams | 426, 418, 417 | 85 | 8 |
| + sleep outside the Go scheduler | 452, 445, 463 | 84 | 7 |
| + 2 shards in place of 10 | 469, 448, 440 | 83 | 7 |

Another host gave 420 for the third row. The second row's changes, which include viewer writes every 8 ms, were not
timed apart here. With the 200 cameras of `node-faults`, the loop and its sleep took the nodes from 1.33, 1.58 and 1.23
cores to 0.99, 1.06 and 0.92.

We expected a gain from fewer shards and found none. One thread now polls them all, so their number stays fixed.

Single runs:

| case | 8e56d09 | event loop |
| --- | --- | --- |
| `quarter-county-direct`, 20 s: cameras per core; median delay, ms | 377; 81 | 480; 83, with a busy host |
| 2,000 cameras: cores on 3 and on 20 nodes | | 4.83 and 10.9, the second with a busy host |

## Roofline

`perf` with 1,000 cameras on a shared machine, with the recordings on tmpfs, in µs per camera-second.

| step | before | event loop, Go's sleep | 20 nodes, own sleep |
| --- | --- | --- | --- |
| UDP system calls | 310 | 300 | 360 |
| mesh system calls | 170 | 120 | 860 |
| viewers' system calls | 300 | 160 | 190 |
| AES | 400 | 270 | 350 |
| store | 310 | 320 | 350 |
| other copies | 190 | 130 | 200 |
| allocation and collection | 200 | 160 | 330 |
| scheduler and sleep | 660 | 170 | 770 |
| the rest | 1,150 | 780 | 1,920 |
| total | 3,690 | 2,410 | 5,320 |
| context switches, count | 21 | 5.7 | 34 |

Allocation did not change: about 200 objects and 470 kB per camera-second. System calls, AES and the store allow about
850 cameras per core on three nodes. The rest is flat, and trivial functions rank high in it, which suggests cache misses.

By the source, a mesh byte is copied three times before the kernel (queue, TLS record, batch) and twice after it (TLS
record, message), as before.

On 20 nodes, a tick still writes to every peer that has a watched datagram. Only delay, or paths that land on the
owner, would remove those writes.

## Not built

[mesh-cost.md](mesh-cost.md) and [frame-cost.md](frame-cost.md) have since built all three, and fewer shards.

| change | most that it could save | reason |
| --- | --- | --- |
| encrypt and parse mesh messages in the socket's buffer | 4% | `crypto/tls` has no such interface, and the test kernel has no TLS offload |
| read heartbeats in the tick | 15% on 20 nodes | see the control lane above |
| WebSocket headers without the library's buffer | 1% | a second implementation of its framing |

## What the tick exposed

A viewer stayed on the low rate after its link had recovered. When a frame, and not padding, completed a capacity probe,
the next ack request followed idle time and the sample was discarded. The tick made one test hit this in every probe.

A cut of `node-faults` has the same peak picture age at p99: 819, 922 and 849 ms before, and 816, 834 and 907 after.

## Alternating with 8e56d09, unshortened

| figure | 8e56d09 | with the event loop, extents and the shortage controller |
| --- | --- | --- |
| `quarter-county`, cameras per core; only the third pair had a quiet host | 226, 256, 314 | 406, 400, 436 |
| `county-failover`, peak picture age p99, ms | 1,550, 1,700, 1,536 | 1,303, 1,469, 1,328 |
| its median delay, ms | 139, 125, 154 | 96, 161, 185 |
| its median durable ack, ms | 883, 842, 997 | 830, 3,305, 2,994 |
| `overload.sh`, on time, % | 88.8, 86.0, 92.8 | 99.93, 99.84, 99.87 |

In the two worse `county-failover` runs the simulator took 15 cores instead of 12, and lagged by 56-73 ms. The cause is not known.
