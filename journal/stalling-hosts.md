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
- Rebalancing only the streaming cameras. Only members know which those are, so the nodes would have to exchange measured loads.
- Evacuating a subcluster at once when all its nodes are stopping. An upgrade stops all nodes, and cameras do not return.
