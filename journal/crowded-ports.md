# A crowd fills the nodes' ports

## Problem

`crowded-ports` has 180 viewers on one feed and three ports of 100 Mbit/s. The crowd needs 275 Mbit/s at the full rate and 50 at the low rate. One run of
69c46fe9 had 83.7% of frames on time and 66% of the unrelated feeds' frames. Acknowledgements took 20.8 s at p99, and there were 139 changes of epoch.

Each connection found its own capacity, so together they kept the port's queue full. Heartbeats and replication waited in it. The peers then found one node degraded,
its viewers moved to the others, and the next node was degraded. The limits on cameras lowered the unrelated feeds first, since they have the fewest viewers.

## Design

| question | chosen | rejected by reasoning, not built |
| --- | --- | --- |
| Where? | A regulator of its own on each node, every 50 ms. | A scope in the cameras' controller: its reports take 400 ms, and peers find a node degraded in 200. The actuator is local anyway. |
| Capacity | The throughput while a queue stands. | The interface's speed: shaping and virtual machines hide the real one. A setting: nobody would set it. |
| Signal | What the round trips to all peers share, confirmed by the viewers' acks. | Viewers alone: a group of slow viewers looks the same. The kernel's counters alone: a proxy hides the viewer. |
| Order | The nth viewer of every camera before the n+1th of any. | Whole crowds: that wastes up to five sixths of what the crowd had. |
| Refusal | The subscription stays open and says why. | Status 503: a browser cannot read it, and it would also refuse the viewers of a failed node or of an alert. |
| Overload of admitted viewers | The latest get keyframes only. | Slowing all equally: everybody is late. |

## What each change gains

All figures are single runs on a shared 32-core machine, with the simulator's lag under 5 ms at p99.

| version | on time, % | frozen, % | unrelated feeds at the full rate, % | ack p99, s | epoch changes |
| --- | --- | --- | --- | --- | --- |
| levels and pace; the capacity doubles in 6 s | 83.0 | 22.9 | 69 | 6.7 | 102 |
| plus growth over 16 s that any sign suspends, and 1.5 s before a limiting node is degraded | 99.99 | 1.2 | 97 | 1.3 | 49 |
| plus 100 ms more before such a node is late, four seeds | 99.99-100 | 0.5-0.9 | 99-100 | 1.0-1.1 | 0-3 |
| a later version without the pace, two seeds | 100 | 0.6-0.7 | 100 | 1.0, 6.0 | 0 |
| that version with the pace, and without the flag in the heartbeats, two seeds | 100 | 0.6-0.8 | 76-82 | 19-25 | 0 |

- The first version held for 10 s, until it probed. Pace and budget grow together, so a probe makes the keyframe bursts both larger and faster. One queue of 190 ms
  degraded a node, and the cascade followed.
- A step of 60 ms in the round trip is enough to make a heartbeat late. One such takeover of 6 cameras cost about 24 epochs, with the rebalancing.
- **The pace shows no gain behind the simulator's queue of 200 ms.** The 6 s came from a camera limit at the first joins, which also occurs with the pace.
  It gains behind short queues. With the kernel's shaping and 3 ms, 94.2% were on time without it and 99.97% with it. With 10 and 20 ms, it gave the crowd 29-32% at the full rate in place of 25-30%.
- Without the flag, the cameras' controller takes a crowd's keyframes for a full port, and limits cameras for the whole run.
- A first estimate of 75% of the capacity, on a node with 76 feeds, left the unrelated feeds 90.2% at the full rate on one seed. Each camera's first viewer may now fill 95% of the pace in place of 80%, since
  the keyframes of different cameras do not coincide. That seed then had 99.8%, five others 98-100%, and a run behind the kernel's queue of 10 ms rose from 73% to 99.6%.

## Kernel shaping

`scenarios/shaped-ports.sh` uses `tbf`. The test machine's kernel has no fair queue, so the sign for one is tested only on the model.

| queue | signs | on time, % | unrelated feeds at the full rate, % | ack p99, s | epoch changes |
| --- | --- | --- | --- | --- | --- |
| 20 ms | none: 69c46fe9 | 24.4 | 40 | 23.6 | 70 |
| 200 ms | delay and backlog | 99.98 | 99 | 2.3 | 0 |
| 20 ms | the same, two runs | 99.94-99.96 | 88-94 | 2.3-3.4 | 0 |
| 3 ms | the same | 33.8 | 39 | 14.2 | 44 |
| 3 ms | plus loss | 96.4 | 47 | 2.0 | 39 |
| 3 ms | plus 10 ms of delay after a retransmission, and no cut for loss at a low load; two runs | 99.97 | 58-86 | 0.9-1.0 | 0-4 |
| 10 ms | the same, two runs | 99.94-99.97 | 87-99 | 1.0-1.1 | 0 |
| 20 ms | the same, three runs | 99.998-100 | 100 | 1.0 | 0-1 |

A queue of 20 ms never reaches the threshold of 40 ms, and stood for a second unnoticed. One of 3 ms holds less than two writes, so it drops at any load. Cuts for that loss went down to a
quarter of the port. The unrelated feeds still miss the full rate there. The guess that their own connections take retransmission timeouts for a low capacity was wrong: a traced run had no such sample.
In it, viewers changed nodes at the onset until one had 115 of 185, whose low rates left no room for a full rate. Nothing moves viewers between nodes that all have a limit.

## Wrong guesses

- **A lack of CPU looked like a full port.** With three nodes on one core and no port limit, a third of the feeds got keyframes only, and 79% of frames were on time. Taking the poll delay
  off the round trips left 83.5%: a busy peer acknowledges late, and TCP's needless retransmissions looked like loss. Without those, no limit starts, and 99.997% are on time.
- **One false sign took frames** from viewers of cameras without a low rate for over 10 s, in the model. A second cut as the condition was not enough on stalling hosts. Levels below the low rate now need 1.2 s of congestion on end.
- **A longer route repeated the trial** at every backoff, and a camera limit for the same delay made the viewers look dominant within 300 ms. The delay that a trial has not removed is now tolerated, and the viewers are
  compared with the mesh's recent peak.
- **Hosts with a packet limit and stalls** started a limit with no crowd, and up to a third of a node's feeds got keyframes only. Limits on cameras had brought the mesh down to about the viewers' rate, and one
  burst of acks then made the viewers look dominant. With the smoothed rate that is sent, and 1.5 times the mesh's watched video, nodes with many viewers still started one: 94.6% on time in `packet-limit`.
  No ratio of current rates tells the two cases apart. The rule now asks whether there is a crowd, and otherwise compares with the mesh's rate before the limits, and counts feeds for each camera.
  No limit then started, and 99.75% were on time, in one run without stalls.
- **New viewers hid the queue.** Their shortest round trip includes it. With all 180 joining in 0.5 s, the first cut came after 0.9 s. Without their delays, frozen time fell from 5.5% to 2.9-3.2%.
- A feed that returned to the main video could be sent the whole previous GOP, when the new keyframe was newer than its last low-rate picture.

## Other loads

| load | result |
| --- | --- |
| The crowd's camera has no low rate, 40 s | 41% of the crowd's frames on time, and 97% of the unrelated feeds'. Ack p99 3.8 s, 3 epoch changes. With a second cut as the confirmation: 46%, 100%, 1.0 s and 1. |
| All 180 join in 0.5 s, two seeds | 99.6-99.9% on time. Ack p99 3.8-5.0 s, 0-16 epoch changes. |
| The ports fall to 100 Mbit/s for 20 s under the whole crowd | 99.4% on time. Ack p99 9.4 s, 13 epoch changes. In an earlier run the limits ended 12-18 s after the ports had returned. |
| 400 viewers join hosts whose packet limit the watched video alone nearly fills | **17-37% on time**, in three runs of three versions. Round trips reach seconds, and the number of connections swings widely. The cause is not traced. |

A sudden overload is still a second of full queues. Dividing the bandwidth takes 16 µs for 100 feeds and 2.5 ms for 10,000 (`BenchmarkDivideBandwidth`), 20 times a second and only under a limit.

Replays, exports and repair are not counted. One that keeps the queue full is a sign that cuts do not end, so it costs a crowd a trial of 4 s at growing intervals.

## A slow link between sites

A member whose link to the owner was congested stayed on it, although the third member had two free links. It now uses the reports of slow peers that the mesh already exchanges. They last
5 s, which damps the choice, and two members cannot both find only their own link slow.

9 nodes in three sites, 240 cameras of 800 kbit/s with no low rate, 56 feeds, and one link limited for 25 of 32 s. Two seeds:

| link | on time before, % | after | delay p99 before, ms | after |
| --- | --- | --- | --- | --- |
| 17 Mbit/s | 99.99, 100 | 100, 100 | 571, 465 | 378, 384 |
| 11 Mbit/s | 98.96, 99.79 | 100, 100 | 1,269, 839 | 292, 624 |

The owner still replicates across the slow link.
