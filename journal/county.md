# The county on 32 cores

## Problem

`county` missed five targets. Metrics sampled during a run showed nodes shedding nearly all unwatched cameras while
still using 10 cores and receiving 560,000 packets a second, with uplink bytes at 1.5 times the video. Refusing a camera
by silence made it probe and resend. A replay of a shed camera probably found no frame, which counts until the end.

All runs are single, on hosts of varying load, so small differences mean little.

## Cost

*Steady* is `county` for 9 s with only the crowd. Compare within a host.

| change | host | node cores | simulator cores | on time, % | uplink |
| --- | --- | --- | --- | --- | --- |
| start | A | 13.1, shedding | 13.6 | 98.45 | 1.415 |
| + one write per viewer per 50 ms | A | 12.7, shedding | 13.4 | 95.30 | 1.412 |
| + unwatched cameras' datagrams handled together | A | 13.8 | 12.2 | 99.995 | 1.239 |
| + shedding by credit, smaller caches, no IP IDs | A | 13.5 | 11.8 | 99.24 | 1.234 |
| + all of the next section, and packets filled across frames | B | 13.1 | 10.7 | 99.995 | 1.102 |
| + heap on huge pages | B | 12.6 | 10.1 | 99.997 | 1.090 |

- In profiles, viewer writes fell from 13.6% of the nodes to 8.4%, and packet handling from 19.5% to 14.7%.
  Pacing costs `flash-crowd` 10 ms of median delay, and `quarter-county` about 20.
- Filled packets cut 182 packets a camera-second to 168.
- Huge pages had shown no gain in steady state. They matter while the heap grows: ack p99 fell from 3.2 s to 1.7.
- Send queues that dropped and regrew their slices made 15% of all garbage in `skew-memory`. With pooled chunks, and two
  fixes from review, it went from 75.9% to 98.7% on 8 cores, and from 11 collections a second to 7.
- Queries between nodes moved to HTTP/2, because 50 replays need up to 350 TLS handshakes. In `disk-loss`, replay start
  fell from 77 ms to 16. It was not measured alone.

## Overload

*Storm* is `county` cut to 13 s with the outage, the crowd and the crash. Its bound is 93.9%.

| change | on time, % | uplink | worst mean queue delay after the crash, ms |
| --- | --- | --- | --- |
| shedding by credit, staggered emulator loops (another host) | 74.8 | 1.518 | 412 |
| + the simulator's spools prefaulted | 88.7 | 1.417 | 253 |
| + acks dated by a clock that lags with the queue | 89.7 | 1.363 | 207 |
| + a damped shedder, with backfill returning over 7 s | 88.1 | 1.362 | 75 |
| + later resends when unwatched, lower thresholds, backfill paused at failover (another host) | 90.6 | 1.293 | 197 |

Nodes used least CPU when their queues were longest. Sampling the simulator showed why: shedding filled its spools, whose
page faults took it from 10 cores to 19, which caused more shedding. `overload.sh` on two cores went from 92.5% to 97.9%
with shedding by credit, and to 99.5% with everything.

Review found that the lower thresholds would have starved backfill for good between nodes 35 ms apart. The round trip is
now subtracted, and 2% of cameras may always backfill.

## Wrong guesses and no gain

- The ownership lock, and the simulator's collector, were not the cause of the oscillation.
- Eight threads a node instead of four: 73.5% against 74.8%, and later 89.4% against 90.6%.
- Staggering the emulator's loops showed no gain by itself.
- The machine's disk wrote 2.4 GB/s for 2 s, but stalled for seconds during `county` (84.9% against 93.4% on tmpfs).
- Cost on 20 nodes went from 126 cameras per core to 157, with fewer threads and a poll interval that follows the
  cluster's rate. Three nodes gained as much, so it is no flatter. Wake-ups for 19 peers dominate its profile.

## Not tried

A mesh lane for watched cameras only; reading the mesh from the poll; relaying datagrams without TLS.

## Against the baseline

`quarter-county` cut to 12 s, alternating on 32 cores, in cameras per core:

| cameras | host | `baseline` | now |
| --- | --- | --- | --- |
| 500 | quiet | 243, 269, 272 | 281, 289, 275 |
| 1,000 | busy | two runs stopped after 50 s, 228 | 214, 282, 302 |
