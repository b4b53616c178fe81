# What a camera costs a node

## Problem

The goal is 250 cameras per core, or 4,000 µs per camera-second. The first assembled node used 0.7 to
0.8 cores on three nodes for 12 cameras, and gave 166 cameras per core for 1,000 cameras on 32 cores.

With 12 cameras, `perf` put 29% of the CPU in the Go runtime's monitor thread, which sleeps 20 µs at a
time after every wake-up, and 30% in the scheduler. With 1,000 cameras the profile was flat: no function
above 8%, and trivial functions (a header parse, a map lookup, a 4-byte comparison) at 1% each. We read
that as cache misses: a camera gets less than one packet per 4 ms poll, so its state is always cold.

## Design before any measurement

- The UDP sockets stay out of Go's network poller, which would wake a thread per datagram. One timer
  polls four shards with `recvmmsg`, and the kernel's timestamps keep arrival times exact.
- A classic BPF program steers each datagram to the shard of its camera, so shards exchange nothing.
- Between nodes a buffer sits below TLS, which otherwise makes one system call per 16 KiB record.

These were not measured against their alternatives.

## Changes, one at a time

`quarter-county` cut to 15 s, three nodes, one run each, on 32-core virtual machines whose hosts were
busy. Compare only within a column. Figures are node cores, and the median delay in ms.

| change | 250 cameras, host A | 1,000 cameras, host A | 1,000 cameras, host B |
| --- | --- | --- | --- |
| first version, 4 ms poll | 2.34 (82) | 6.03 (80) | |
| + timer slack of 500 µs | 2.08 (83) | | |
| + mesh writes started by the poll, not by their own timers | 2.02 (81) | 5.27 (81) | 6.80, an invalid run |
| + route cache in each shard | | | 6.14 (90) |
| poll every 6 ms | 1.84 (86) | | |
| poll every 8 ms | 1.81 (90) | | 5.72 (98) |
| poll every 12 ms | | | 5.31 (104) |
| poll every 16 ms | | | 5.22 (109) |

The route cache removed functions that made up about 7% of the profile. Its own gain is not known,
because the run before it was invalid.

We kept a poll interval that grows from 4 ms, up to 100 cameras a node, to 12 ms from 300. A small
cluster has CPU to spare, and a large one gives 14 ms of a 1,500 ms limit for 14% of its CPU.

## Tried and dropped

- **Fewer threads.** `GOMAXPROCS=2` saved 18% at 250 cameras, but `GOMAXPROCS=6` only 2% at 1,000. It
  would cap a node's capacity to save CPU where CPU is idle.
- **Transparent huge pages for the heap** (commit 1e2625e), on the guess that the misses were TLB misses.
  Alternating runs gave 270, 300 and 273 cameras per core with them, and 192, 295 and 283 without. Among
  the three runs with an undisturbed host that is 300 against 295 and 283.

## The machine matters more than any of this

The same code gave 188 cameras per core on a busy host and 295 on a quiet one. Confined to 8 of 32 cores
it rose from 190 to 250, since a saturated process batches by itself.

## Overload

`scenarios/overload.sh` confines three nodes that use 3.4 cores to one core for 20 s.

- The first shedder looked at the least queue delay of each 200 ms. Watched feeds were 90.4% on time, with
  no violation and no epoch change. A poll with no relayed batch has a small delay, so the minimum could
  hide a standing queue. It now uses the mean, and rises in proportion to it.
- That version fell by one level per 100 ms and always released the same cameras last. The independent
  check saw cameras with no backfill for 100 s on a starved machine, and inferred this as the cause. The
  level now falls four times as fast on an idle node, and the paused share rotates.
- The mean did not help: with thresholds of 50 ms to rise and 30 ms to fall, watched feeds were 84.4% on time on one core.
  `county` seemed to shed with five cores idle, so the thresholds are now 100 and 70 ms. That left `county` where it was
  (body cameras 91.2% before, 91.9% after), and gave 92.5% with two cores on a slower host. Watched feeds still suffer.
  Not tried: serving watched cameras' datagrams first within a poll and on the relay, which needs no controller.

[county.md](county.md) continues this.

## More machines

No run used more than one machine. What 32 cores left open is how much the simulator itself disturbs the
county run, and virtual machines that tunnel their traffic in software would not answer that.
