# Failover time

## Problem

`node-faults` kills, pauses and partitions the busiest of three nodes under 200 cameras. Each subscription's peak
picture age after a fault must be under 1,000 ms at p99 and 1,500 ms at most. The first valid run gave 1,343 ms at p99.

All runs here shared 8 cores with unrelated builds and tests, and each is a single run. The simulator's lag shows how
disturbed it was. No run of `node-faults` in the tables had a violation or a viewer gap.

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
With it, seeds 1001 and 1004 still missed the p99 on an idle machine, at 1,059 and 1,114 ms, so load was not the cause.

## Where the time goes

We then split the histories' peaks by fault and by the failed node's role, and traced single cameras in `bondlab`.
A paused owner costs about 600 ms with no bad luck: the picture is 100 ms old already, suspicion takes 250, the Reset
and the handshake 150, in parallel with the takeover's commit, and the first frame 100. The tail had three causes.

1. **Working paths gave up their ports.** A dead owner silences all paths. Each took one new port, which reached the
   failed node one time in three, and waited 200 ms before the next. Paths never return to a recovered node, so by the
   third fault most are on the node that fails.
2. **Moved viewers fetched whole caches.** Their new node asked the owner for 2 s or more of each camera, on the
   connection that carries relayed handshakes. We inferred this from pauses of 80-100 ms among the session starts.
3. **A keyframe is resent and loses a packet.** The repair took 230 ms behind 100 ms of modem queue.

Our earlier guess, one usable path, was part of the first cause. The rate estimates already outlived the session.

## Changes in the agent

Peak picture age in `bondlab` with a 300 ms takeover, as p99 / p99.9 in ms. Each row adds to the one above it.

| one fault, 2,000-4,000 samples | three modems | two modems |
| --- | --- | --- |
| one new port each 200 ms | 965 / 1,146 | 1,122 / 1,357 |
| probes rotate over six ports, and the first acked packet chooses | 977 / 1,224 | 1,164 / 1,432 |
| only a probe sent during the stall chooses | 855 / 1,002 | 956 / 1,128 |
| 40 ms queues during the catch-up | 831 / 961 | 918 / 1,059 |
| parity during the catch-up (d8088d1, removed; 821 / 961 and 931 / 1,066 without it on the same seeds) | 792 / 954 | 931 / 1,096 |

| three faults on different nodes, 4,800 samples | three modems | two modems |
| --- | --- | --- |
| one new port each 200 ms | 1,068 / 1,293 | 1,241 / 1,496 |
| rotation and 40 ms queues | 901 / 983 | 983 / 1,082 |
| an answer just after the Welcome activates its path | 884 / 970 | 974 / 1,073 |
| a watched camera sends its first rotation at once | 857 / 934 | 972 / 1,129 |
| a Reset tests the other paths (fb3bf14, removed) | 849 / 929 | 973 / 1,131 |
| instead, the search starts when all acks stop | 843 / 937 | 987 / 1,141 |

Two mistakes on the way:

- An ack of a packet from just before the fault chose the dead port, which is the first table's second row.
- Missing packets of other ports were never overdue. A 20 kbit/s modem then left its stall at each late probe, and cost
  0.4 points of on-time ratio. Now that applies only to probes, on paths with under 10% loss.

The on-time ratio of eight bonding scenarios moved by 0.011 points at most, and the mean of the 115 sweep cases by
0.001. Packet rates are the same. The cost is source ports: a camera opens 4 a minute in `three-modems`, 40 in
`driving-traces` and 108 in `handover`.

## Real runs

One run each, as p50 / p99 / max in ms. The on-time ratio was 1 in all. One camera has a third of the subscriptions, so
the p99 is at least its worst peak.

| code | seed 1001 | seed 1004 |
| --- | --- | --- |
| before | 674 / **1,075** / 1,233 | |
| rotation and 40 ms queues | 597 / 909 / 1,115 | |
| and the burst and the late answer | 648 / 911 / 1,016 | 654 / 997 / 1,181 |
| and the search on missing acks, and fetching only what viewers lack | | 557 / 932 / 988 |
| and the second fix under "Gaps" | 547 / 867 / 962 | 592 / 892 / 1,032 |

The fetch's gain was not measured by itself. In the third row's seed 1001 the binary was replaced during the run, so
the killed node may have restarted with the fourth row's code. A shorter scenario gave a p99 of 802 ms with rotation
alone, and 885 with two modems, but it failed one node three times, which had no paths after the first.

## Gaps

Five nodes, nine single faults and viewers who switch feeds every 0.7 s gave 18 gaps, each within 13 ms of a join. An
epoch change ends a node's upstream subscription and keeps its cache, so a new viewer got a GOP up to 5 s old and then a
gap. New viewers now always wait for the owner's answer.

The next run had one gap, for a viewer who resumed 160 ms after another viewer's linger time had ended. Until the next
tick such a node is subscribed but keeps no history. It now fetches the history again. A unit test reproduces this; the
scenario was not run a third time.

In that scenario `failover.picture_age_ms` went from 1,256 / 5,564 to 1,182 / 1,729 ms (p99 / max), while the sampled
picture age never passed 893 ms. The exact peak of a viewer who joins within 10 s of a fault includes the age of the
cached keyframe.

## Not tried

- Spreading paths over the nodes again after a node returns.
- Listing a suspicion in the heartbeat of the same tick. Takeovers could start 50 ms sooner, and so could false ones.

## The slowest feeds of the county

`county-failover` cut to 9 s, with 4,000 cameras on 32 cores, gave a peak picture age of 450 / 1,274 ms (p50 / p99).
By camera, for viewers who kept their node:

| the hung node was the camera's | p50 | p90 | p99 | next session, p50 / p90 |
| --- | --- | --- | --- | --- |
| neither member | 353 | 550 | 897 | |
| replica | 517 | 796 | 1,796 | 446 / 507 |
| owner | 712 | 1,021 | 1,703 | 464 / 573 |

Of the 16 slowest cameras, 14 had a new session by 650 ms and two needed none. Most peaked 1-3.5 s after the fault,
and in eleven the late frame had waited 370-1,130 ms in the agent before its first packet. They wait for their
links, which must carry the outage's backlog while their capacity falls. `bondlab`, whose nodes cost no time, gives a p99
of 1,279 ms for the scenario at half scale.

In `bondlab`, with 1,200 watched body cameras, no change in the agent moved that tail by more than 90 ms:

| change | p99 without, with, ms |
| --- | --- |
| 100 ms modem queues during the catch-up, instead of 40 | 1,349, 1,417 |
| the bitrate target drains a backlog in 350 ms, instead of 700 | 1,349, 1,381 |
| backfill only into an empty modem queue | 1,349, 1,349 |
| a bitrate target of 80% of capacity, instead of 88% | 1,349, 1,303 |
| a stall 60-100 ms sooner when all acks stop | 1,388, 1,391 |
| that, and no timer slack for a stalled path's probes | 1,388, 1,339 |
| the lowest bitrate target as soon as all acks stop | 1,388, 1,427 |

Skipping to a new keyframe at an age of 1 s would cut the peak, but would lose frames that now arrive on time.

With the event loop, the whole scenario gave these, on one machine and one seed:

| run | peak picture age, p50 / p99 | median delay | join, p99 | on time, % | simulator lag, p99 |
| --- | --- | --- | --- | --- | --- |
| 1, on a starved host | 716 / 1,871 | 129 | 117 | 99.90 | 127 |
| 2 | 457 / 1,025 | 95 | 47 | 99.99 | 7 |
| 3 | 486 / 1,254 | 97 | 32 | 99.98 | 7 |
| 4 | 529 / 1,652 | 102 | 47 | 99.98 | 8 |

One camera with 32 of the 2,700 feeds set the p99 of runs 3 and 4. Its next session began after 680 and 833 ms, far later
than the median, and its peaks were 1,260 and 1,655. So a late session does matter on a weak link. We did not find why it
was late. We suspect the port search, and a stall timeout that `lateAllowance` had raised on loaded nodes.

## A partitioned owner

Once all paths [land on the owner](owner-search.md), 13 of the 16 slowest cameras in `node-faults` belonged to its partition.
A partitioned owner acks for 100-150 ms more, and the agent's timeout started only then. The node now answers watched
cameras with a Reset that starts their port search. One partition under 200 cameras, one run each:

| the partitioned node | next session of its cameras, p50 / p90 | peak picture age, p50 / p99 / max |
| --- | --- | --- |
| is silent | 586 / 617 | 470 / 928 / 947 |
| sends the Reset | 423 / 462 | 392 / 738 / 1,037 |

## Link time

A further trace of the county, in which the hung node led etcd, gave a peak picture age of 404 / 1,073 ms (p50 / p99). The
election, the seal and the compare-and-swap together took a few tens of milliseconds: cameras that lost their replica had a new session at
429 ms, against 405 ms in `node-faults`. Viewers of the hung node had a picture again by 534 ms. Of the ten cameras over 1 s,
five had lost their owner, four their replica and one neither.

Such cameras have about as much capacity as bitrate, so every millisecond in which their links carry nothing useful stays in the
picture's age for seconds. `bondlab` cannot show that time, since its handshake and takeover are models. `BenchmarkTakeover` runs the
real ones on the simulator's links, in virtual time. On good links it gave 586 / 713 ms (p50 / p90) for a hung owner, and real nodes 607 / 742. A packet trace of
one slow body camera in that setup:

| ms | step | what it waited for |
| --- | --- | --- |
| 10 | The last ack arrives. | |
| 294, 340 | Its two paths stall. | Each path's own timer, which allows for a loss burst at a low rate. Meanwhile one modem's queue grew to 340 ms of packets for the hung node. |
| 445 | A probe gets the Reset. | A round trip, which began after the takeover. |
| 560 | The Welcome arrives. | A second round trip. |
| 716 | The second path carries data. | Its modem's queue. |
| 1,158 | The picture's age peaks at 1,484 ms. | The backlog. The age had been 565 ms at the fault. |

A hung replica cost about 180 ms of link time too, and all partial frames, although the owner had lost nothing.

Three changes, each added to the one above it. The figures are the share of cameras whose peak exceeds 1,100 ms, among those with
under 2.4 Mbit/s: about 700 body cameras and 320 dash cameras for each role. They are 25% and 4% of their groups.

| change | owner hangs: body, dash | replica hangs: body, dash | next session on good links, p50 |
| --- | --- | --- | --- |
| none | 22.7%, 31.7% | 10.3%, 16.1% | 420 ms |
| all paths stall when two have had no ack | not measured | not measured | 400 ms |
| the replica of a late owner gives its token, and the Hello waits for the takeover | 13.4%, 19.7% | 7.9%, 14.8% | 346 ms |
| the session continues if only the replica changes | 12.7%, 17.3% | 0.9%, 4.0% | |
| no fault on either member | 0.6%, 2.5% | | |

The first change alone cut the p99 of body cameras' next session from 659 to 525 ms. An earlier stall had gained nothing before,
because no node answered before the suspicion. In `bondlab` it moved the on-time ratio of 13 link scenarios by at most 0.06 points, and their
bytes by at most 0.7 points.

In a run of the county, a body camera with 52 feeds then had its session only at 574 ms, and set the p99 at 1,300 ms. We suspected
`lateAllowance`, but leaving it out of the new timeout changed nothing. In traces of similar cameras the timeout waited for the second path, which was idle
or slow. Acks rotate over all usable paths, so one overdue packet is enough. That cut the weak body cameras' next session from
386 / 459 / 546 ms (p50 / p90 / p99) to 367 / 430 / 495, and their share over 1,100 ms from 13.1% to 10.5% of 460. Its first version
lowered the sweep case `jitter-600` from 82% on time to 74%. Allowing for the ack's jitter, and ignoring paths with cross traffic, gave 84%.

The watched cameras' commit ended 12-40 ms after the last node's suspicion, beside those of 850 other cameras. Reading the
others only afterward gave 8-38 ms, and peaks of 1,300, 1,050 and 935 ms (p99) against 1,061, 973 and 888 in alternating runs. It is in
commit b606b84, and was removed.

Two changes for reconnects are in commit 1e726a4, and were removed. With 640 dash cameras for each role, whose links return within 1.2 s
around a node's crash:

| change | time to live, p99 without, with | over 1,500 ms without, with |
| --- | --- | --- |
| a path's rate falls to 1 Mbit/s after 2 s of silence; neither member fails | 1,403, 1,324 ms | 0.5%, 0.5% |
| a new session inherits the base delay; the owner fails | 1,958, 1,641 ms | 2.6%, 2.5% |

Considered and not built:

- A standby port on the replica. The Hello already arrives at about the time of the compare-and-swap, so only an earlier takeover would gain.
- A takeover on the agent's word and a late heartbeat. It would save about 100 ms, and change epochs at every 130 ms pause of a host.
- Data before the Welcome. It would save up to 200 ms of link time, but the replica would hold frames for an epoch that does not exist.

### Whole runs

`county-failover` on 32 cores, as peak picture age p50 / p99 in ms. The median delay was 92-95 ms, except where given.

| seed | timeout on two paths | timeout on one packet |
| --- | --- | --- |
| 30 | 467 / 1,016 | |
| 1031 | 483 / 1,068 (delay 101); 434 / 1,061 | 421 / 1,005; 452 / **1,171**; 415 / **1,165** |
| 2032 | 493 / 973; **1,072 / 1,875** (delay 177, on a starved host) | |
| 3033 | 457 / 888 | |
| 4034 | | 519 / **1,150** |

The p99 target of 1,100 ms is thus not met reliably, and these runs do not confirm the gain of the one-packet timeout. In seed 1031 one
dash camera has 312 feeds. In the run with 1,165 its session began at 383 ms, and a frame then waited 683 ms for its links.
Cameras that lost neither member have a p99 of 890-1,030 ms themselves. Data before the Welcome is the next step.

### Whole distributions

One camera sets a run's p99, so we compared variants on `BenchmarkTakeover`'s weak cameras, with equal seeds. Each role has about 820 body
cameras. The figures are the mean peak in ms and the share over 1,100 ms, whose standard error is about one point for owners.

| variant | owner hangs | replica hangs | neither |
| --- | --- | --- | --- |
| unchanged | 790, 10.3% | 548, 1.2% | 485, 1.2% |
| timeout on two paths | 802, 11.4% | 545, 1.1% | 483, 1.2% |
| no resend path, short queues or fast acks for lossy paths | 787, 10.3% | 545, 0.9% | 483, 1.0% |
| every resend may fill a queue to twice its target | 786, 10.2% | 550, 1.0% | 482, 1.3% |
| reinjection counts at most 100 ms of backlog | 791, 11.4% | 548, 1.1% | 480, 1.1% |
| reinjection counts at most 20 ms of backlog | 787, 10.1% | 546, 1.2% | 484, 0.9% |
| 10 ms modem queues until a session's first ack | 797, 10.3% | 545, 1.0% | 481, 1.0% |
| the port search starts with the stall | 787, 11.3% | 548, 1.1% | 484, 1.2% |
| that, and a timeout 40 ms shorter | 761, 9.2% | 548, 0.9% | 488, 1.5% |

With 515 dash cameras whose owner hangs, the one-packet timeout gave 884 ms and 22.5%, and the two-path timeout 893 ms and 21.9%.
Neither it nor the repairs on lossy paths explain the slower whole runs, so both stay. No variant was kept. Only the last gains, and
it halves the allowance for lost acks. In the traces the slow cameras' links are full of live data from the Welcome on.

## A stalled majority

`repeated-stalls` pauses two of three nodes. No takeover can commit, so every peak is at least 700 ms plus the picture's age before the pause.
Most of the slowest cameras belonged to the node that kept running. It was still marked as partitioned when the others resumed, and dropped the packets that they had
queued for it. The agents had to send these again, and one loss among them added 300 ms. Peaks of 1,600 cameras in `BenchmarkTakeover/no-majority`:

| a partitioned owner | p50 / p90 / p99, ms | over 1,100 ms |
| --- | --- | --- |
| drops relayed data | 855 / 989 / 1,141 | 1.6% |
| accepts it for an existing session (chosen) | 831 / 955 / 1,061 | 0.5% |

A pause also raises `lateAllowance` by 200 ms, which delays repairs. Exempting watched cameras cut the share over 1,100 ms from 1.2% to 0.6% of
another 800 cameras. But `TestPausedNodesCauseNoResendStorm` then sent 1.87 times the video's bytes, against a limit of 1.8. It is in commit 0851447, and was removed.

Alternating runs of `repeated-stalls` on 32 cores, with seeds 29, 1029 and 2029, gave a p99 of 1,070, 1,020 and **1,125** ms before the chosen change, and
1,054, 1,060 and 1,020 after. That difference is within the spread of the runs.

`county-failover` still missed its target: 518 / **1,189** ms (p50 / p99) with seed 5035. Seeds 1031 and 4034 gave 701 / **1,652** and 761 / **2,011**, with a
median delay of 149 and 160 ms and a simulator lag of 55 ms (p99). The host was contended in all three.

## The tail on good links

`node-faults` with seed 8 gave a peak picture age of 477 / **860** / 879 ms (p50 / p99 / max), against a p99 target of 800. We have no history of that run.
The figures below are from debugging runs of shortened copies, on 6 shared cores and ext4. They explain the tail and are not results.

One camera has 101 of the 300 feeds, and `busiest` selects its owner, so the p99 is at least its worst peak. With this seed it usually captures a
keyframe of 41-50 KB about 65 ms before the kill and before the partition, and must send it again in the next session. A packet trace of one kill:

| ms | step |
| --- | --- |
| -65 | The keyframe is captured. |
| 118 | The ack timeout starts the port search. The takeover has committed already. |
| 213 | The first Reset arrives. |
| 311 | The Welcome arrives, and the keyframe is sent on all three paths. |
| 472 | An ack reports three of its packets as lost, and they are sent again. |
| 563 | All 101 viewers have it. The peak is 659 ms. |

Two copies with all three faults gave that camera 719 and **804** ms in the partition. Its sessions began at 393 and 367 ms, and the keyframe took another 228 and 339 ms.
We infer one and two rounds of repair; these runs have no packet trace. A kill gave **942** ms, but a compiler shared the cores at that time.
Seven copies with one fault gave a p99 of 641-716 ms.

These do not cause the tail:

- **The etcd election and fsync.** When the leader was killed, the election began after 30 ms, and cameras that lost their replica knew the next epoch after 87 ms (p50).
- **Viewers' reconnection and resubscription.** The peaks of that camera's 101 viewers were within 9 ms of each other, and within 20 ms in the disturbed run.
- **Extra loss in a new session.** Of 7,157 data packets in sessions' first 50 ms, 71 were lost, which is the links' 1%.

`BenchmarkTakeover/good`, with 556-588 cameras whose owner hangs:

| variant | peak p50 / p90 / p99, ms | cameras over 800 ms |
| --- | --- | --- |
| unchanged | 507 / 640 / 760 | 5 |
| links without loss | 492 / 566 / 675 | 0 |
| no backfill in a session's first 500 ms | 507 / 632 / 785 | 5 |
| 30 ms modem queues at all times, instead of 60 | 506 / 616 / 724 | 1 |

No variant was kept. Shorter queues gain about 25 ms at p90, but raised the p99 of cameras that lose neither member from 404 to 450 ms, and were not tested
on weak links. Shorter queues only during the catch-up, and data before the Welcome, are the next steps.
