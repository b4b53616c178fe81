# The cost after three members

## Problem

With three members and index nodes, `quarter-county` took 2.00 cores against 1.87 before, `region` 8.5 to 8.7 against a target of 8, and `county` and `quarter-county-direct` were a fifth above theirs.

**The changes below save 3 to 10%. `quarter-county` and `county-failover` now cost what ee665e8 did, and `region` meets its target on a quiet host. The targets of `county`, `quarter-county` and `quarter-county-direct` are missed.**

## Result

Unshortened runs on a machine with 32 AMD EPYC cores, alternating with ee665e8. Those marked * had a busy host, whose CPUs made the machine wait for 22 to 52 s in all. None had a violation.
The first two rows are of commit 7b0d7da3, and the others of 368bcec0.

| scenario | target | now | ee665e8 | median delay, ms: now; ee665e8 |
| --- | --- | --- | --- | --- |
| `quarter-county`, cameras per core | 550 | **541, 463\*, 447\*** | 537, 470\*, 468\* | 76-80; 82-83 |
| `quarter-county-direct`, cameras per core | 650 | **517, 451\*, 458\*** | | 78-79 |
| `county`, cameras per core | 480 | **399\*** | | 123 |
| `county-failover`, cores, with its own seed and 7201 | as before | 10.07, 9.80 | 10.56\*, 9.79 | 91, 90; 105, 91 |
| `region`, cores, with seed 7201 and its own | 8 | 7.80, **8.50\*** | | 72, 70 |

In that run of `county`, the simulator lagged by 32 ms at p99, and a reconnect took **1,537** ms at p99 against a target of 1,500. The profiled runs below had 2,063 before and 1,552 after. We have not traced that.

## Where the time goes

`perf record -g` on the node processes for the whole measured period, kernel included, on a quiet machine with 32 AMD EPYC cores. Each sample counts toward one cause, by its stack. The figures are
millicores of single runs, and their sampling error is 5 to 15% in a row of the first two columns. "Before" is commit 45d99dbb, and "after" a3b091fb, which lacks the last two changes of the next table.
`quarter-county-direct` was cut to 25 s and ran on ext4, and the others on tmpfs. The limit is that of [frame-cost.md](frame-cost.md): 1,040 millicores for 1,000 cameras, of system calls, AES and the store.

| cause | `quarter-county-direct`, before | after | `county`, before | after | `region`, before | after |
| --- | --- | --- | --- | --- | --- | --- |
| `recvmmsg` | 215 | 217 | 919 | 938 | 221 | 217 |
| `sendmmsg` | 74 | 88 | 311 | 305 | 222 | 236 |
| routing and the copy into the inbox | 55 | 38 | 303 | 235 | 85 | 70 |
| decrypting datagrams | 82 | 91 | 341 | 336 | 55 | 52 |
| handshakes of cameras | 8 | 5 | 78 | 48 | 92 | 52 |
| reassembly and agents' statuses | 181 | 184 | 904 | 855 | 333 | 291 |
| replication, acks, reviews and effects | 154 | 158 | 749 | 722 | 523 | 439 |
| mesh: encrypting; reading and decrypting | 90; 99 | 84; 98 | 491; 618 | 460; 562 | 177; 396 | 137; 340 |
| system calls of the mesh, and reads of viewers | 124 | 126 | 615 | 662 | 873 | 724 |
| viewers: writes in the kernel; TLS and selection | 149; 128 | 175; 126 | 573; 560 | 560; 520 | 350; 215 | 335; 187 |
| viewers' requests and timers | 29 | 31 | 134 | 120 | 173 | 156 |
| store: in the kernel; its own | 10; 90 | 10; 94 | 667; 397 | 737; 443 | 105; 111 | 93; 108 |
| event loop and heartbeats | 53 | 54 | 243 | 244 | 597 | 542 |
| Go scheduler | 78 | 99 | 391 | 361 | 800 | 723 |
| collection and page faults | 21 | 23 | 110 | 107 | 190 | 176 |
| index, directory, etcd, HTTP, TLS handshakes, API, replay, repair and the rest | 131 | 133 | 998 | 949 | 2,460 | 2,198 |
| all samples | 1,770 | 1,835 | 9,399 | 9,164 | 7,979 | 7,077 |
| the kernel's own count, with `perf` running | 1,917 | 1,984 | 9,920 | 9,818 | 8,737 | 7,839 |

`fieldcam sim --profile` on 26 s of `quarter-county-direct`, with commits 69c46fe9 and 7b0d7da3 side by side on a busy Xeon host, on tmpfs. The nodes took 2.13 and 2.03 cores.

| ms | limit | before | after |
| --- | --- | --- | --- |
| capture to decodable: p50, p99 | 49, 205 | 78, 372 | 79, 371 |
| capture to durable ack: p50, p99 | | 630, 1,169 | 606, 1,122 |
| start to first session: half, 90%, last | 75 | 241, 291, 374 | 269, 404, 702 |
| end of capture to last durable ack: half, 90%, last | 75 | 651, 714, 1,906 | 753, 845, 1,809 |

In both phases, 93 or 94 of the last 100 cameras waited for the nodes, and nearly all others for their links.

## Each change by itself

Most gains are below the 4% by which two runs differ, so each is read from its own cause, or from a microbenchmark.

| change | evidence |
| --- | --- |
| Write the urgent lanes to other subclusters every 16 ms | `region`: the mesh's system calls fall by 149 millicores. The median delay rises from 66 to 70 ms. |
| Handle unwatched cameras every 128 ms instead of 64, with one ack each, and send an extent while its frames are in the cache | `region`: reassembly, acks and reviews fall by about 100. `quarter-county-direct`: **no gain** in six runs side by side, where we had expected 90. A lossy path gets 8 acks a second instead of 16. |
| Keep the X25519 keys of a handshake, where the library derived each public key again | 5 scalar multiplications instead of 10. `region`: 92 to 52. `county`: 78 to 48. |
| Prefetch the routes of one `recvmmsg` call | `county`: routing 303 to 235. |
| AES-128 on the mesh, and no allocation for each nonce | 22% less time per byte in the cache on a Xeon. On EPYC the cipher fell only from 691 to 663 in `county`. The nonces were 31% of all allocations. |
| Prefetch the first 256 bytes of each page of a payload | On a Xeon, 6,200 cold bytes: copy and checksum 1,458 to 1,204 ns, encryption 1,927 to 1,714. A prefetch of every line was slower than none. In the store on EPYC: **no gain**. |
| Prefetch reference counts; keep the replica's history in a queue; no allocation for a viewer's frame | Not separable from the noise. Their causes were 30 in all in `quarter-county-direct`. |
| Poll a viewer's timers when they are due, and watch each primary node once | A connection is polled 11 times a second instead of 42, and an idle second connection once. On a Xeon, their cause fell from 17 per 1,000 cameras to about 8. |
| Start no worker for a batch that is shorter than 16 ms | Not measured by itself. |

## What lost

Four builds ran side by side six times, each with three quarters of `quarter-county-direct` on tmpfs. The table has means.

| variant | node cores | median delay, ms | why it is not used |
| --- | --- | --- | --- |
| unchanged | 2.03 | 80.5 | |
| viewers' writes every 16 ms | 1.99 | 83.6 | It also took the peak picture age in `TestOnlyLastingSlowdownCausesLowRate` from 913 to 1,350 ms, past its limit. So did 12 ms. |
| that, and a tick of 8 ms | 1.91 | 89.7 | The delay's target is 90 ms, and `county-failover` has less room. |
| that, with batches of 64 ms | 1.91 | 88.9 | |

- [Letting `GOMAXPROCS` follow the demand](processor-limit.md) saved 5% on lightly loaded nodes, and made them stall on a busy host.
- Free lists in place of `sync.Pool` for payloads could save 3 of the 7 millicores that the pool takes. They were not kept.
- A call between nodes costs 0.7 to 1.1 ms of CPU time on both ends together, with 14 to 18 context switches. HTTP/1.1 took 0.6 to 0.8 ms. That would save under 1%, and lose the pings that detect a dead connection.
- A longer tick on an idle node was not built. Such a node takes 54 millicores on a busy Xeon host, of which the tick is 9. The Go scheduler takes 20, for etcd's ticks, timers and calls.
- AEGIS would be faster than AES-GCM on the mesh. We could not get a Go implementation to measure.

## The memory outside the heap

`skew-memory` peaked at 392 MiB on commit 69c46fe9, at 402 before these changes and at 404 to 406 after them, against a target of 400. The heap's limit was the same, and the executable had grown by 5 MB.
The allowance for memory outside the heap is now 72 MiB instead of 56, since 68 MiB of files were resident. The peak was then 389 MiB.

## What stands in the way

`quarter-county-direct` may take 1,538 millicores. System calls take about 600 and AES about 260, and none of the changes above moved either:

- The kernel's cost per datagram is 1.4 µs. Segmentation offloads join only datagrams of one flow, and a camera sends one every 7 ms, over several paths.
- Go's AES-GCM does not use the VAES instructions, with which other libraries report twice the speed. That would save about 7%, for cryptographic assembly of our own.
- Fewer writes and wake-ups cost delay: 6% for 9 ms.
- Three nodes with one camera take 160 millicores on a busy host, which is a twelfth of the total.

The rest has no function above 2%. The four builds above took 2.7 millicores per camera side by side, against 1.9 for one alone on ext4. tmpfs and the smaller scale explain an estimated 0.3 of that, so shared caches and cores weigh more than any change here.
`county` runs in that state, since its simulator takes 13 cores of the 32, and 7% of it is the kernel's work for tmpfs.
