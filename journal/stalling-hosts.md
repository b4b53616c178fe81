# Moves that fed themselves on hosts that stall

## Problem

`state` ran at a fifth of its size on 12 virtual machines, of which one lost 64% of its CPU time to other tenants, and two lost 27%. It had 27,900 epoch
changes for 10,000 cameras, 10,000 of them before any fault. The logs showed a cycle:

1. One stall degraded a node for 5 s. Its partners took all 1,700 of its cameras within 2 s, although 60% were idle and few were watched.
2. The handshakes and commits degraded another node, which did the same.
3. Two seconds after a node recovered, rebalancing began to return its cameras, at three moves for each one that it should own.
4. Each move had a second commit, which removed `previous`, and each commit held at most 8 cameras.

The site's loss then took 2.9 s at the median. That had another cause: with two of six voters gone, every commit needs all other four, and two of them stalled in turn.

## Changes

| change | reason |
| --- | --- |
| An unwatched camera leaves after 8 s of degradation, at 40 a second, and only for trusted nodes. An idle one stays. | A stall only delays its acknowledgements. 8 s exceeds what one stall causes. |
| A probation doubles with each relapse. | A node that flaps gets nothing back, so each camera leaves it once. |
| Lateness delays the takeover of unwatched cameras by up to 600 ms. | The damping began only at the second false suspicion, so the first moved every camera. A host with long stalls has many short ones. |
| The planner commits once a second, and waits during trouble and slow commits. | A commit costs every node a poll and a journal write, whatever its size. |
| `previous` is removed after 10 s, at the lowest priority. | The owner and a synchronized replica know that its epoch has ended, so no takeover or move waits for that commit. It cannot stay for ever, because completeness counts it as a pair that may run. |

## Measurements

Epoch changes in the deterministic simulation, with a tenth of the cameras watched and six tenths idle. The changes were not measured one by one: the first
test depends on the first two, and the second mostly on the third and fourth.

| test | before | after |
| --- | --- | --- |
| `TestNodeThatKeepsBeingDegradedLosesEachCameraOnce`: 2,400 cameras, one of 12 nodes degraded six times | 5,791 | 157 |
| `TestStallingHostsMoveFewCameras`: 900 cameras, six of nine nodes stall for a quarter of 30 s | 1,339 | 184 |

`noisy-hosts` at half scale, one run each on a busy machine:

| | on time | delay p99 | frozen | epoch changes | uplink bytes | acknowledgement p99 |
| --- | --- | --- | --- | --- | --- | --- |
| before | 99.825% | 823 ms | 2.3% | 2,066 | 1.18 | 4.1 s |
| after | 99.965% | 691 ms | 1.7% | 838 | 1.13 | **18.7 s** |

The acknowledgements got worse. The shortage controller takes a node's stalls for a bottleneck, and limits the unwatched cameras that now stay on it. They
spool until the stalls end.

## Considered and not built

- A base delay of 1 s for all unwatched takeovers. It would spare the first false suspicion too, and add that second to every real failure.
- Rebalancing only the streaming cameras. Only members know which those are, so the nodes would have to exchange measured loads. They [now do](measured-load.md).
- Evacuating a subcluster at once when all its nodes are stopping. An upgrade stops all nodes, and cameras do not return.

## Most hosts stall at once

At full scale `noisy-hosts` still missed every target. Six of its nine nodes pause for 10 to 32% of the time. The history and the logs of one run showed four causes:

1. **Only a minority can be degraded,** and only after a pause of about 300 ms. One node was degraded for most of the run, and watched cameras left it for the five others that stalled.
2. **The shortage controller took each pause for a lack of CPU.** Its timer expires during the pause, so the next sample of the poll interval is the pause itself. One node's cameras
   were limited for 22 s on end.
3. **A node dropped its socket's backlog after each pause,** because the rule for unwatched video looked only at a datagram's age. That was 4 to 7% of the datagrams of the worst nodes, and
   the controller counted it as loss.
4. **Viewers stayed** on the nodes that stalled.

| change | reason |
| --- | --- |
| Each node measures its own pauses, and says `Stalling` if enough others have under a quarter of them. | A peer's measure needs a suspicion, and differs between peers. `Degraded` takes a node out of service, so it must stay a minority. `Stalling` is only a preference, which the CPU of the steady nodes limits. |
| Unwatched video is dropped only once the backlog has lasted 32 ms. | A node with CPU to spare empties the socket sooner. |
| The controller discards an interval with a pause of 100 ms, up to five in a row. | No limit prevents a pause. The cost is that polls of over 100 ms start limits 1 s later. |
| New roles go to the nodes with the fewest pauses of any length. | The two mildest hosts were marked only after 7 and 9 s. Until then they got a share of the cameras, which had to move again. |
| A stalling replica or standby is replaced only if both stall. | Either can accept a frame. Each replacement was a commit and a new epoch. |
| Unwatched cameras stay for 2 minutes. | See below. |

One run each, on a shared machine whose load average was 25 to 50 except where stated. The protocol changed between the second and third rows too, so that step is not the gain of one change.

| version | on time, % | delay p99, ms | frozen, % | epoch changes | bytes | acknowledgement p99, s |
| --- | --- | --- | --- | --- | --- | --- |
| before (load 10) | 99.924 | 679 | 1.68 | 1,917 | 1.150 | 10.9 |
| `Stalling` moves cameras and viewers, two members | 99.837 | 862 | 2.43 | 1,419 | 1.140 | 27.3 |
| the same with three members | 99.906 | 550 | 1.19 | 2,366 | 1.125 | 4.4 |
| + no drop after a pause, and 30 ms before the controller's sample | 99.973 | 562 | 1.20 | 2,268 | 1.117 | 2.2 |
| + steadiest nodes, fewer replacements; unwatched cameras leave after 8 s | 99.959 | 630 | 1.22 | 1,684 | 1.115 | 3.0 |
| the same, and unwatched cameras stay | 99.940 | 546 | 1.16 | 981 | 1.115 | 3.2 |

With two members the mark made things worse. Every move was a commit through voters that stalled, and a fifth of the time was frozen in the two seconds with most moves.

Moving the 360 unwatched cameras after 8 s cost exactly the bytes that it saved in the next 20 s, and 700 epoch changes. So they wait until the stalls have lasted several times as long.

The final version against 4d931238, alternately on a quiet machine of 32 cores, three runs each:

| version | on time, % | delay p99, ms | frozen, % | epoch changes | bytes | acknowledgement p99, s |
| --- | --- | --- | --- | --- | --- | --- |
| 4d931238 | 99.831, 99.852, 99.992 | 658, 704, 621 | 1.96, 2.03, 1.59 | 1,572, 1,735, 1,692 | 1.134, 1.139, 1.138 | 18.1, 19.0, 12.4 |
| 360aa9b3 | 99.995, 99.993, 99.980 | 518, 505, **568** | 1.06, 0.99, 1.12 | 806, 825, 759 | 1.106, 1.106, 1.103 | 1.5, 1.6, 1.6 |

Four later runs on the shared machine, three of them with other seeds, met every target but one: 99.947, 99.932, 99.981 and 99.973% were on time, against 99.98%.

The target for the delay is 550 ms. In the traced runs, most late frames and most frozen time fell in the first 10 s, before the last host was marked. The worst cameras were taken over
two or three times in the first 3 s, each time by a member that stalled next.

### The cost under a real lack of CPU

`overload.sh` at 0.8 of `quarter-county`, with the three nodes on one core, in percent on time. Other work shared that core, and the last row reverses the one before,
so these runs neither show a loss nor rule one out.

| runs | 4d931238 | three members | |
| --- | --- | --- | --- |
| one after the other | 99.975 | 93.5 | Without the two rules for pauses it was 95.4. |
| alone | | 74.6 | The controller now discards nothing once the shards were slow before the pause. The standby gets watched frames only for its readers or a late replica. |
| side by side | 97.8 | 81.3 | The same version. |
| side by side | 81.2 | 91.2 | A steady node must also have fewer short pauses. |

The logs of the third row showed two things. One starved node was marked as stalling, which the last row's change prevents. And the urgent lane carried about 40% more than that of
4d931238 during the overload, probably because a starved replica is always late.

### Wrong guesses

- **A short wait after a late timer keeps the pause out of the sample.** Often the first poll came later than those 30 ms, behind the mesh's backlog. A log of each start of limits showed shard
  waits of 217 to 596 ms, which were the pauses' own lengths. A peer also reuses a report for up to 1 s, so one sample counted as two intervals.
- **Extend `Degraded` to a majority.** It would have needed no new wiring, but two thirds of the nodes would have failed `/readyz` and refused viewers.

## Ports that are all too narrow

In `narrow-ports` a degraded node gave all its watched cameras to a node with CPU to spare, which was degraded a second later, and so on round the three nodes: about 300 promises.
A watched camera now stays if both nodes are in a shortage, and waits for up to 16 s of the probation of a node that was slow itself.
