# The cost of a frame outside the mesh

## Problem

After the [event loop](event-loop.md), a camera-second cost about 2,300 µs, against goals of 1,818 and, with no balancer,
1,538. The profile was flat. Extents had also delayed the median durable ack of `quarter-county` by over 100 ms.

## Method

`perf record -g` on the three node processes for 6 s of `quarter-county`, kernel included, with recordings on ext4. Each
sample counts toward one cause, by its stack. Totals vary by 15% between runs on one host, so a change is judged by its own
cause, beside causes that it cannot affect. Sampling adds about 5%. All costs are in µs per camera-second.

A camera-second is 152 datagrams, 31 frames, 13 acks, 190 kB and about 14 writes to viewers. Three cameras in ten are watched.

## Each change by itself

Medians of three alternating runs on a quiet 32-core host.

| change | cause | before | after |
| --- | --- | --- | --- |
| reuse the memory of payloads | all | 2,008 | 1,846 |
| write WebSocket frames past the library | framing | 82 | 29 |
| prefetch the next datagram and the key | decryption | 140 | 105 |
| prefetch sessions and streams breadth first; review a camera as the batch passes it | rest of a poll | 358 | 334 |
| sort a commit by integers; one checksum pass per extent | store | 132 | 121 |
| select a viewer's frame in fewer passes, with no search | selection | 54 | 43 |
| prefetch routes and the inbox's free space | routing | 72 | 65 |
| request all viewers' acks at once | their requests | 23 | 22 |

Switching off the prefetch of sessions and streams in the final code added about 35. An array in place of the maps of
cameras took routing from 52 to 44, but the host and the landing differed too.

Of the first row, collection (59), the owner's allocation (45) and the mesh's (40) disappear, and counting references
and writing to cold memory add about 30. Unprofiled, it took 508, 536 and 533 cameras per core to 537, 579 and 558.

Two shards in place of ten saved about 110 in one pair of profiles, over all steps of a poll. The earlier comparison of
totals had found no gain.

## Reusing payloads

[data-plane.md](data-plane.md) had declined this as a lifetime rule in four packages. It became the largest item outside
the kernel and AES. A reused buffer that reached a disk or a viewer would be false evidence, so the rules are narrow.

- Five holders count references: replication's unaccepted frames, its history, the store's queue, the fan-out cache and a
  viewer's write. Each releases only on its ordinary path. An ended epoch, a stalled commit, a partial write and RTSP
  release nothing and leave the buffer to the collector.
- A release removes the payload from the holder's frame, so it cannot be repeated.
- The counter is never reused. Retaining or releasing after the last release panics.

A new holder that never retains is not detected by the counter. Both simulators compare every viewed and stored payload
with its capture, with reuse on. A build with `-race` also overwrites payloads of every size at their last release. With
the store's reference removed, `TestShortRunKeepsPromises` then reported 356 corrupt frames. A test of `test/faults` still
passed: a missing reference shows only if the other holders release before the read.

## What failed

| attempt | result |
| --- | --- |
| One 64 KiB allocation for consecutive frames on the owner (commit a8e51fb) | Allocation fell by 19 and collection by 17, but copying into memory that was zeroed long before added 14. It also pins memory that no budget counts. |
| Prefetching payloads in the store (commit 339ae6e) | The wait moved into the prefetch: 104 against 98 in `BenchmarkIngest` with the destination prefetched too. |
| A staging buffer of 512 KiB that stays in the cache | 27 more, in system calls. |
| Non-temporal stores into the staging buffer | 9 less, for assembly that writes the recording. |
| Acks of unwatched cameras every 240 ms instead of 120 | 13 less, for slower feedback on every link. |
| Prefetching routes (commit e9a9bb9) | No gain once an array held them. |
| Huge pages for the whole heap | No gain. |
| One record per extent in the replica's history and the store's queue | Not built: their work per frame is about 35 in all. |

We had expected twice the gain from prefetching sessions. A first attempt at prefetching datagrams ([extents.md](extents.md))
failed because it loaded a whole step and then waited; one datagram ahead overlaps with AES.

## The durable ack

The first and last rows alternated on one host. The others are single runs on other hosts. The p99 is still 30-40 ms later.

| variant | p50, ms | p99, ms |
| --- | --- | --- |
| 8e56d09 | 656, 653, 660 | 1,108, 1,102, 1,109 |
| extents | 776 | 1,305 |
| + send an extent at the end of its fourth batch, not in the fifth | 717 | 1,214 |
| + commit on all nodes at multiples of the interval | 672 | 1,222 |
| + report the outcome with the next batch | 625, 617, 627 | 1,143, 1,134, 1,149 |

Flushing all extents just before a commit was rejected: it would send a node's replication at four times its mean rate.
A node whose buffer starts its commits early does not align them, since that would double its seeks.

## Extents in the memory budget

A retained frame kept its extent allocated, but was charged only its payload. The replica now charges the whole message to
the frame that it releases last, and copies the frames of other series, which it keeps for other times.

After a promotion, fan-out charges the inherited frames in the same way. A copy of every GOP would delay the takeover.

## Result and roofline

With the changes to the mesh, and unshortened, `quarter-county` gave 615 cameras per core in one run.
**`quarter-county-direct` gave 611 and 555, and misses its 650.** The two scenarios differ only in their first seconds:
after the [owner search](owner-search.md), paths land on the owner behind a balancer too.

| cause, with direct landing | µs |
| --- | --- |
| `recvmmsg`, 1.5 per datagram; `sendmmsg`, 6 per ack | 225; 80 |
| routing and the copy into the inbox | 41 |
| decrypting datagrams | 88 |
| reassembly, acks, replication and agent statuses | 264 |
| effects and fan-out, mostly encrypting for the mesh | 172 |
| mesh system calls and decryption | 243 |
| viewers: system calls, 12 per write; TLS; selection, framing and requests | 180; 68; 72 |
| store: one copy, the checksum and the write | 115 |
| garbage collection | 5 |
| scheduler and sleep | 81 |
| the rest: event loop, etcd, shortage controller, metrics and camera directory | 108 |
| total | 1,742 |

System calls (about 625), AES (300) and the store allow about 960 cameras per core. A write to a viewer includes delivery
to the simulator's socket and the wake-up of its thread, about half of its cost. The simulator's metrics requests cost about 15.

What is left would cost delay or a risk. Viewer writes every 12 ms would save about 35 by estimate, and add 2 ms. Go's
AES-GCM does not use the VAES instructions, and we will not write our own.
