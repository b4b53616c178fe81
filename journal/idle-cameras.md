# Idle cameras

## Problem

An unwatched camera sent 1.7 Mbit/s. With its video held, the probes, acks and statuses of three modems would still have taken about
12 kbit/s by calculation, against a target of 3. On the nodes, each shard visited every camera every 4 ms, and reviewed it every 64 ms.
The targets: positions at most 4 s old, a live picture within 500 ms of a join and within 3 s of a node's death, and 10,000 idle
cameras in one core and 500 MiB.

## The agent

A packet costs 56 bytes of headers, so 3 kbit/s is about four small packets a second.

| decision | reason |
| --- | --- |
| A heartbeat and its ack each second | With 2 s the position could be 4 s old after the index's delay, and the 3 s offline mark would have needed a second value. |
| A binary heartbeat of 21 bytes | A status with its details has about 350. It goes every 20 s and on a change, and is repeated until a notice answers it. |
| Heartbeats follow the GPS fixes | A timer of its own adds up to a second to the position's age. The heartbeat may come 100 ms early or 200 ms late, so it locks onto the receiver's cycle. |
| Heartbeats count as probes | Only probes let the base delay rise. Without them a clock drift of 100 ppm would look like 360 ms of queue after an hour. |
| Dormant paths leave `Sender.paths` | The scheduler, the deadline policy and the repair then need no change. The same step serves budgets and unmetered links. |
| The deferral is a hold | The rate limit already held a GOP ready and moved it to the backlog at the next keyframe. |
| Watched frames are *due* | What misses the live view is uploaded afterwards. Otherwise the recording of what a dispatcher saw would have gaps for a day. |

The kernel's counters on three modems, in kbit/s, over 120 s (`BenchmarkIdleRate`):

| | IPv4 | with 5% loss | IPv6 | TLS |
| --- | --- | --- | --- | --- |
| a heartbeat each second | 1.78 | 2.01 | 2.44 | 3.46 |
| 1.5 s over TLS | 1.82 | 1.94 | 2.41 | 2.60 |
| the same, in a later run | 1.80 | 4.24 | 2.41 | 2.61 |
| 1.7 s over TLS, and a dormant path retries after 150 ms (3 runs) | 1.80-1.81 | 1.96-3.13 | 2.30-2.39 | 2.36-2.38 |
| two losses within 2 s start no route search (3 runs) | 1.79-1.80 | 1.94-2.05 | 2.32-2.39 | 2.31-2.36 |

A route search costs about 4 kB of lookups, and a single run often has none, so the first figures with loss were luck. TLS over IPv6 takes 2.9 kbit/s,
but 3.5 in three of six runs. A later capture of five such agents on a busy host (2.86 to 5.09 kbit/s) explained the rest. The one at 2.86 only exchanged heartbeats.
In the other one that was read, the agent moved to another modem and opened a TLS connection to each further node, at about 3.5 kB each.

On separate hosts a storm of moves raised the mean to 3.14. A handshake cost an agent with three modems 2.5 kB beyond its heartbeats.
Sending the first Hellos only on the path of the Reset makes that 1.2 kB. That change was measured in the core's tests, not again on those hosts.

## Waking after a takeover

Six nodes in three sites, 200 idle cameras, and 60 joins at the moment when a site hangs. Join to live in ms, for three seeds:

| | p50 | worst |
| --- | --- | --- |
| The agent misses a heartbeat's ack | 506, 584, 627 | 1,981, 2,123, 1,939 |
| The replica also sends a Reset through the agent's mapping | 694, 535, 508 | 1,144, 1,042, 1,530 |

The first row meets 3 s already. We kept the Reset because the worst case is the one that a dispatcher meets in a disaster, and it costs 40 bytes
in 15 s. A Reset is larger than a keepalive, so the replica waits for two, and amplifies nothing. Waking all idle cameras at a takeover
would put their handshakes in front of the watched ones.

## The nodes

`scenarios/idle-fleet.json`, with three nodes that are also the index nodes:

| | cores | RSS of each node, MiB |
| --- | --- | --- |
| 2 cameras | 0.15 | 139 |
| 10,000 registered cameras, none connected | 0.17 | 214-298 |
| 10,000 idle cameras, first version | 0.72 | 530-560 |
| the statuses' buffer is reused, and the room for garbage is 5 s of allocation | 0.78 | 370-415 |
| the room is 2 s of allocation | 0.75-0.79 | 312-370 |
| the same, but polls and batches visit every camera | 1.04 | |

The live heap was 129 MiB a node, with no item above 7. The rest was the room that `GOGC=200` leaves for garbage. We first paced the collector on
every node. By calculation that would have cost `region` 0.3 to 0.7 cores, so only a node with 1,000 idle cameras does it.
The cameras now cost 275 MiB in all beyond their registration, and 590 MiB beyond an empty cluster. The shards take under a tenth of the CPU time.
Most of it is the statuses' way to the index nodes.

## Overrides

- Only overdue footage goes for `upload_within`. Emptying the whole spool would send a day of video an hour before the vehicle reaches its depot.
- A half-full spool suspends the deferral altogether, down to 44%. Sending only the oldest frames would leave fewer ranges on the timeline,
  but backfill yields to other traffic, and here the spool must shrink.
- A stalled disk gives no error. A continuous camera loses nothing to it, but a deferring one would overflow its 8 MiB in 44 s. A slow job or a
  long queue therefore counts as a failing disk, and the frames that are only in memory go first.

## Mistakes

- Frames in the backfill queue's memory kept the metered modems active. Beside Wi-Fi that sent 13 kB over cellular in 30 s.
- The modems' counts were saved once a minute. A vehicle loses power at every stop, and a test spent a small budget twice.
- A camera that went offline showed the backlog of its last status, up to 20 s short. The owner now extends it to the last heartbeat.
- An outage that began while a few frames were in flight kept the agent probing and searching at the full rate: 18 kbit/s on modems that have
  a signal but do not reach the cluster. Footage that waits no longer keeps an offline agent from being idle.
- Two new fields of the spool's state had the same CBOR key, and the policy vanished at a restart. The test of a restart found it.
