# Simulator

## Problem

Every figure of the project comes from `fieldcam sim`. It must run the real agent and viewer for 4,000
cameras (750,000 packets a second) on the same machine as the nodes, keep to its schedule within 100 ms,
and find each broken promise from the clients' side alone. No other emulator's source was opened for
this design.

## Decisions

- **Links in user space.** Kernel queueing disciplines need privileges and one interface for each of 10,400
  modems. Each path instead gets its own 127.x.y.z source address on a shared socket (`IP_PKTINFO`).
- **Every random choice is made in advance** (`plan`). A path's whole future is then known, so a packet's
  arrival is computed once, when it is sent. The same models serve `bondlab` and the bound.
- **Record, then check.** Clients append fixed-size records and the checker runs afterwards, with no locks
  and no clock. Each violation is tested by editing a clean history.
- **The bound is an optimum, not a heuristic.** A dynamic program over GOP prefixes keeps the Pareto
  front of (queue end, frames on time). A test compares it with exhaustive search.
- **Payloads are slices of one random pool**, so a frame costs no allocation.
- **Failover peaks are exact.** Sampling every 100 ms would understate them by up to 100 ms.

## Cost

The floor is the kernel's loopback send, 6.4 µs a packet here, or 1.3 cores for 1,000 cameras, plus the
real agent's two encryptions of each byte. `perf` at 700 cameras: `sendmmsg` 33%, agents with their spools
and links 42%, viewer clients 11%. The aim was under 3 cores for `quarter-county`. It took 3.6 on a quiet
32-core machine before the last two rows that were kept below; 4,000 steady cameras then took 12.3, or 3.1
for each 1,000.

The rows come from a shared, busy 8-core machine, at 500 cameras unless marked. Most are single runs, so
a difference under 10% is weak evidence.

| change | before | after | kept |
| --- | --- | --- | --- |
| Run a device's events in batches of its lowest path delay (agent CPU in the profile) | 15.0 s | 8.5 s | yes |
| Spool blocks outside the Go heap (RSS; same pair of runs, in which total CPU fell only from 2.21 to 2.11 cores) | 681 MiB | 369 MiB | yes |
| 4 loops that wake every 2 ms, instead of 8 every 1 ms | 2.26 cores | 1.82 | yes |
| `time.Sleep` instead of `nanosleep` | 1.82 cores, lag p99 9 ms | 1.81, 19 ms | no |
| Raw `nanosleep` that keeps its P | 1.82 cores | 1.68 | no: it needs a higher GOMAXPROCS |
| Payload pool of 128 KiB instead of 8 MiB (`BenchmarkLoop`, three pairs) | 3,169 µs | 3,182 | no |
| Load all due packets before sending them (`BenchmarkLoop`, two pairs) | 2,854 µs | 2,721 | yes |
| Wake every 4 ms instead of 2 | 1.99 cores; nodes 2.43 | 1.95; nodes 2.26 | yes |

Wrong guesses:

- Go's profiler charged 10 s to `nanosleep`, a quarter of all samples; `perf` showed 6%. The profiler's
  timer probably runs in phase with the 1 ms tick.
- The number of loops first followed the video's packet rate alone. 4,000 cameras at 20 kbit/s got one
  loop and fell 37 s behind: an idle path costs about as much as 15 packets a second.
- Five variants side by side, to cancel the machine's noise, overloaded it and measured nothing.
- Any keyframe request raised while the agent handled a datagram was first counted as coming from outside.
  The sender runs its own deadline policy on each ack, so that counted the agent's own requests.

## The county on 32 cores

At first no feed went live. The spool pool mapped 1 MiB at a time with `MAP_POPULATE`, and every loop
needs the address space lock for that; it now maps 16 MiB. This was inferred, not profiled.

**First use of memory.** 31% of all CPU time was in the kernel's page allocator. On these virtual machines
a page that the host has not mapped yet costs 4 CPU-seconds a GB or more, against 0.65 for a recycled one.
Touching and freeing the memory beforehand changed 10 s of steady county load as follows.

| | lag p99 | on time | node cores | simulator cores |
| --- | --- | --- | --- | --- |
| fresh memory | 2,441 ms | 48.1% | 17.0 | 14.6 |
| prefaulted | 14 ms | 99.9% | 16.2 | 12.3 |

**Feedback from lag.** That leaves 3 cores for the storms. A late loop looks like link delay to its agents,
which resend, which makes the loop later. Giving the simulator priority breaks the cycle. Whole scenario,
data on tmpfs:

| nodes' nice value | lag p99 | on time | uplink overhead | violations |
| --- | --- | --- | --- | --- |
| 0 (two runs) | 3,373 and 3,015 ms | 30.4 and 36.8% | 1.53 and 1.52 | 0 |
| 5 (first run on its machine) | 48 ms | 88.2% | 1.33 | 7,512 `capture_time_error` |
| 10 | 11 ms | 88.3% | 1.38 | 0 |

The run is now valid, but the nodes fall behind from warm-up on: 375,000 frames are unacknowledged after
10 s and 960,000 at the end, with 27 of 32 cores in use. Why they leave 5 cores idle was not profiled.

`cluster-restart` (4,000 cameras) was invalid in both runs made before the priority change, with lag p99
of 11.5 s and 206 ms.
