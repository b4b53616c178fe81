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

## An attempt to halve the cost

The simulator took 12 to 15 of 32 cores in `county-failover`. The aim was half; the gain was 9%. By `perf`, at 1,000 cameras on 8 cores:
`sendmmsg` 30%, the agents' encryption 8%, the rest of agents and links 29%, viewer clients 12%, Go's scheduler 10%, packet queues 8%.
The kernel, encryption and viewers alone are half. The shares hardly change in the storms of `county`.

Runs on one machine differed by 25%. The first four rows therefore switch between variants every 630 ms within one run, and sum each
variant's CPU time over 2 to 2.5 s. Figures are the simulator's cores, in one run each.

| change | 1,000 cameras, 8 cores | 4,000 cameras, 32 cores | kept |
| --- | --- | --- | --- |
| A wakeup also runs ahead by the downlink's delay, which doubles a batch | 2.45 to 2.37 | 11.54 to 10.53 | yes |
| Load a vehicle's 450 cache lines, found by reflection, before its batch | 2.37 to 2.25 | 10.53 to 10.39 | no: too little for unsafe code |
| `time.Sleep` instead of `nanosleep` | 2.37 to 2.21 | 10.53 to 11.00 | no |
| That, and half the `GOMAXPROCS` | 2.37 to 2.11 | 10.53 to 10.20 | no: the nodes' cost changed too, from 12.7 to 11.4 |
| 16 loops instead of 32 (separate runs) | | 10.53 to 11.69; lag p99 7 to 38 ms | no |
| No heap copy of each packet's route | 0.8% of the profile | | yes |
| Profile-guided optimization (`BenchmarkLoop`, six pairs) | 1,738 to 1,686 µs | | no |

Running ahead changes no capture, packet or ack time; `TestBatchingChangesNoEventTime` compares them through an outage, a link change and
a restart. Two effects happen in real time, up to one path delay early or late: the landing draw, and, against a remote cluster, the
closing of a restarted camera's sockets, which loses its packets in flight.

Not built: segmentation offload joins only packets of one path, which are 4 ms or more apart, and connected sockets save only the route
lookup, 3.6%, for a system call on each packet.

**Wrong guess: garbage collection causes the lag spikes.** The heap doubles several times during warm-up, and each collection lasts 40 to 100 ms.
Commit b8ed045 prefaulted 2.6 GB of heap and postponed the first collection until that was used. It was reverted after these alternating runs of
4,000 steady cameras, with 6 s of warm-up and 6 s measured.

| | lag p99, ms | uplink overhead | simulator cores |
| --- | --- | --- | --- |
| reserved heap | 88 (the machine's first run), 7, 57 | 1.37, 1.11, 1.29 | 14.6, 11.9, 14.5 |
| default | 6, 8, 8 | 1.09, 1.19, 1.16 | 11.3, 12.5, 12.3 |
| 357f928 | 10; 279 as another machine's first run | 1.20; 1.27 | 13.5; 13.7 |

Lag, resends and cost rise together, as in "Feedback from lag" above. What starts that in a run was not found. On both machines the first run was the worst.
