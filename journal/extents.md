# Extents, larger packets and the cost per byte

## Problem

A camera-second cost a node about 3,500 µs, and the goal is 1,800. Four fifths of the cameras have no viewer, yet each of
their 30 frames a second had its own replication message, allocation and acceptance, and the acceptance took the urgent lane.

## Design

The owner holds an unwatched camera's frames for 240 ms and sends them in one message.

- An extent is the existing live message with further entries. The previous release ignores what follows the first
  frame, so the owner only has to send such a replica one entry at a time.
- The replica skips the entries that it has. A join moves the camera to the urgent lane and resends what is
  unaccepted, so two extents can overlap.
- Waiting frames count toward the memory share that pauses backfill, and would have paused it for good on a small node.
  Frames wait only below half of that share.
- The store already had one checksum per camera and commit, and is unchanged.

## Each change by itself

`quarter-county` cut to 12 s, data on tmpfs, one run each on one 32-core virtual machine, before the event loop. Each row
adds to the one above. Runs vary by about 4%, so the last two rows show no gain.

| change | µs per camera-second | median delay, ms |
| --- | --- | --- |
| start | 3,780 | 84.2 |
| extents | 3,540 | 82.8 |
| [owner search](owner-search.md) | 3,370 | 80.9 |
| prefetch of each step of a batch | 3,370 | 80.9 |
| 1,400-byte packets | 3,500 | 80.9 |

- Extents delay the durable ack from 658 / 1,107 ms (p50 / p99) to 777 / 1,298.
- In profiles, decrypting a batch took 103 µs without the prefetch, and 84 plus 18 for the prefetch with it. We had
  guessed that it would save 50. The hardware already streams a datagram. It is commit 8251edb, and was removed.
- 1,400-byte packets were expected to save 90 µs. `recvmmsg` took 202 µs before and 199 after, on a busy host. They
  stay because uplink bytes fall from 1.086 to 1.082 times the video.

## What remains

µs per camera-second with the event loop, of 2,500 in all, from `perf` on a busy host:

| step | µs |
| --- | --- |
| `recvmmsg`; routing and the copy into the inbox | 218; 86 |
| decrypting datagrams; reassembly, with 50 for allocation | 136; 169 |
| building acks; `sendmmsg` | 41; 90 |
| replication messages; effects, with the copy into the mesh queue | 48; 85 |
| store: copy and checksum; the write, which on tmpfs allocates pages | 72; 230 |
| garbage collection | 80 |

## Not built

| idea | why |
| --- | --- |
| One allocation per extent on the owner too | At most 34 µs, and a cached frame would pin memory that no budget counts. |
| Decrypting on arrival instead of copying to the batch | Watched cameras do so, and their cold keys cost more per datagram than the copy. |
| Batches of 128 ms | About 30 µs by estimate, and a join would be noticed later. |
| Few replica partners | An extent fills a write by itself. A failed node's load would fall on those few. |
