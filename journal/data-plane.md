# The data plane as shards

## Problem

Four ingest shards met at a barrier, one mutex covered frames and ownership, and watched and unwatched video shared a
lane. Batching delays that grew with the load raised the median delay from 75 ms to 122 at 1,000 cameras. The
deterministic simulation ran a model of ingest. The goals were 90 ms and 550 cameras per core, or 750 with no balancer.

**The delay goal is met. The cost goal is missed, and cost rose by about 30%.**

## Design

docs/architecture.md has the result. Three decisions are not obvious from it.

- **A seal is a queue entry.** Taking the shard's mutex for each seal would make a takeover of 1,000 cameras wait for
  up to 1,000 polls. A shard instead takes seals and frames in one swap and applies the seals first, so no frame that
  arrives after a seal is accepted. The simulation stalls shards while their coordinator runs.
- **One new worker per tick.** A goroutine per shard would wake ten threads for one core of work.
- **Acks dated by their batch** replace the late ack clock. Uplink overhead stayed at 1.089 in a run of 700 cameras.

## Measurements

`quarter-county` cut to 10-15 s, on 32 cores, as cameras per core (median delay in ms). Runs of one row were side by side
or on one host. Hosts differ between rows.

| question | runs |
| --- | --- |
| old, shards with a 4 ms poll | 338 (122), 301 (109) |
| poll of 4, 6, 8 ms | 301 (109), 317 (114), 325 (120) |
| with, without the viewer pacer (two hosts) | 301 (109), 277 (83) |
| 10, 2 shards | 277 (83), 287 (83) |
| 10, 4, 2, 1 threads a node | 277 (83), 301 (84), 337 (85), 427 (129, saturated) |
| with, without timer slack | 267, 268, 273 against 259, 263, 267; in another pair 301 against 306 |
| with, without huge pages | 259, 263, 267 against 245, 247, 251 |
| mesh read by goroutines, by the tick: 3 nodes | 277 (83), 289 (87) |
| the same on 8 nodes | 139 (81), 168 (84) |
| the same with 2,000 cameras on 20 nodes (two hosts) | 125 (99), 127 (88) |

Huge pages stay, at 6%. Timer slack went, at 2%. The pacer went, because its 8% cost 26 ms. Polled mesh reads cost
3-4 ms and stay for their 21% on 8 nodes.

Alternating with the released version, before agents preferred the owner, so that direct landing gave the same:

| | run 1 | run 2 | run 3 |
| --- | --- | --- | --- |
| 25b47ab | 383 (122) | 372 (122) | 355 (123) |
| shards | 301 (87) | 278 (87) | 283 (86) |

With agents that prefer the owner, one run of `quarter-county-direct` gave 324 (83).

## Roofline

Shares are from `perf` with 800 cameras on 8 shared cores, before the mesh was polled. Times are those shares of 3,500 µs.

| step | share, % | µs per camera-second |
| --- | --- | --- |
| UDP system calls | 10 | 350 |
| mesh system calls | 7 | 250 |
| viewers' system calls | 5 | 160 |
| AES | 12 | 430 |
| copies | 7 | 250 |
| allocation and collection | 6 | 200 |
| Go scheduler and monitor thread | 17 | 600 |
| everything else, with no function above 2% | 36 | 1,260 |

System calls and AES alone allow about 840 cameras per core. A saturated node, which has no wake-ups, reached 427.

Our wrong guess was that the lock and the barrier were a large cost. The old delays had been buying real CPU, and the
rest is spread thinly. By this profile we did not build three planned changes:

| change | most that it could save |
| --- | --- |
| pooled, reference-counted frames and `writev` | 6%, for a lifetime rule in four packages |
| relay without TLS | about 3%, for a record format of our own |
| few replica partners | not measured; relay and fan-out still write to every peer in each tick |

## Overload and the county

`overload.sh` with two cores, as the share of watched frames on time:

| load | result |
| --- | --- |
| 1,000 cameras, which use 3.5 cores; mesh read by goroutines | 99.997% |
| 1,600 cameras, which use 4.8 cores; polled mesh | 81%, with false suspicions |

In the second, watched datagrams waited 30 ms from the local socket and 200-700 ms from a peer: one read per turn is no
priority. The urgent lane is now drained in each turn, and the shedder rises faster. That took the epoch changes
from 106 to 0 and the median delay from 492 ms to 365, but the share on time stayed at 81%. The rest of the cause is
not known. We suspect that the watched feeds alone nearly fill two cores, and lock waits among 30 threads on them.
With 850 cameras on one core the share was 70%, before this change.

The county fills the machine, and the simulator has priority over the nodes. With about 60 core-seconds of host wait, and
before the mesh was polled, `county-failover` was 99.94% on time, with a median delay of 211 ms and peak picture ages of
864 / 1,648 ms (p50 / p99). `county` gave 298 cameras per core. In a shortened `county-failover` on one host, the released
version was 87.2% on time and the shards 99.4%. We got no quiet host for these scenarios.

[event-loop.md](event-loop.md) continues this.

## Size

Ingest, replication and the mesh went from 4,915 lines to 5,922, with series, degradation and version negotiation added,
and from 40 duration constants to 32.

## Not tried

- One inbox lock per relay message instead of per datagram. It is among the most contended under starvation.
