# Failover time

## Problem

`node-faults` kills, pauses and partitions the busiest of three nodes under 200 cameras. Each subscription's peak
picture age after a fault must be under 1,000 ms at p99 and 1,500 ms at most. The first valid run gave 1,343 ms at p99.

All runs here shared 8 cores with unrelated builds and tests, and each is a single run. The simulator's lag shows how
disturbed it was. No run in the tables had a violation or a viewer gap.

## Copying the GOP to the new replica

At first both members kept the current GOP, and the survivor replicated it again under the new epoch before it
published it, as BookKeeper's recovery rewrites entries. Logging the unaccepted bytes on each tick showed 16-19 MB
per survivor, which took 110-250 ms to drain. Handshakes and the relayed packets of unaffected cameras waited behind
it on the same connection.

Now a promoted replica publishes its history at once, under the epoch in which it accepted it. An owner that changes
its replica sends only the frames that were never accepted, and keeps no history at all. The camera resends what had
no acknowledgement. The former design is the parent of commit 3e8f632.

| design | seed | p50 | p99 | max | uplink overhead | simulator lag p99 |
| --- | --- | --- | --- | --- | --- | --- |
| copy the GOP | 8 | 651 | 1,343 | 1,347 | 1.123 | 10 ms |
| publish locally | 8 | 484 | 867 | 1,228 | 1.139 | 5 ms |
| publish locally | 101 | 609 | **1,094** | 1,411 | 1.148 | 27 ms |
| and early silence, below | 101 | 639 | **1,159** | 1,365 | 1.150 | 58 ms |

The cost is 1.6 points of uplink in a run with five epoch changes per camera. A new replica also has no keyframe until
the next one, so after a second failure within one GOP, new viewers wait for it.

## Paths on the failed node

In the remaining tail the new session starts by 400-700 ms, and the next picture comes up to 600 ms later. Our reading
of the histories is that such a camera has one usable path, because the load balancer keeps landing the others on the
failed node, and must resend a keyframe and its backlog on it. Two changes used a heartbeat that is 100 ms late:

- **Hint:** an edge tells the agent that the owner is late, so that working paths do not rebind onto the failed node.
- **Early silence:** a node whose peers are all late stops answering, so that paths leave it 200 ms sooner.

Two variants ran side by side, each with 60 cameras, four pauses and four partitions 10 s apart. Faults that rotate
over the nodes concentrate the paths, so this is harsher than `node-faults`. Counts are peaks over 1,000 ms among 240.

| variant | pause | partition |
| --- | --- | --- |
| neither, two runs | 9, 4 | 32, 32 |
| hint | 4 | 49 |
| early silence | 1 | 22 |
| both | 6 | 21 |
| early silence that lasts while the peers are suspected one by one (kept) | 3 | 15 |

We expected the hint to cut the tail most. It did nothing for pauses and harmed partitions, where the cut-off node
sent hints too. It is in commit e82725d and was removed in a362fd9.

## Detection

A peer was suspected 300-350 ms after its last echo, and now is after 250-300 ms. The 50 ms are computed, not measured.
With it, seeds 1001 and 1004 still miss the p99 on an idle machine, at 1,059 and 1,114 ms, so load is not the cause.

## Not tried

- Keeping the session, and its partly received frames, when only the replica changes.
- Probing several source ports of a silent path at once.
