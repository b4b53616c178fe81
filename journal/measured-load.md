# Balance by measured load

## Problem

In `rolling-restart` the busiest node ended with 1.83 times the mean CPU time. The planner counted cameras, and nothing moved viewers: those that left a node at its
restart never returned, and the two added nodes got none. An idle camera counted as much as one of 20 Mbit/s, and the work of voters and index nodes not at all.

## Decisions

| question | choice | alternative, and why not |
| --- | --- | --- |
| What is load | CPU time, plus half a core for a mean share of the traffic. | A model of costs per bit and per feed needs calibration for each machine, and misses all other work. CPU time alone would chase etcd's leader in a cluster with six cameras. It could also end with all viewers on one node and all cameras on another. |
| Who plans | Every node, from the same heartbeats. Each divides its surplus among the others in proportion to their deficits, so together they overfill none. | An elected planner needs a failover and a message for its orders, and it would know no more. |
| Ignoring short changes | The measure is fast, and balancing starts only after a minute out of range. | A mean over a minute would also hide the planner's own moves for a minute. |
| A node that has just arrived | Does not wait. | |
| Which cameras | In the order of their hashes, unwatched first, and none above two thirds of the difference between the two nodes. | Without that bound, one large camera moves from node to node for ever. |
| Fractions of a camera | Rounded at random. | With a credit that accumulates, three nodes with two cameras each would give one to an empty fourth in the same second, and then get them back. |
| Between subclusters | Cameras return only to a subcluster that they have left, after it has served for a minute. | Any other move would put a camera's footage in one more subcluster. |

The alternatives in this table were reasoned about, and not built.

## Measurements

`rolling-restart`, one run each on a shared machine. Cameras and viewers were not measured apart.

| | busiest node over the mean | feeds on each of six nodes at the end | cameras |
| --- | --- | --- | --- |
| before | 1.83 | | |
| after | 1.12 | 364 to 432 | 60 to 75 |

The added nodes had their share after about 20 s, and almost nothing moved in the following 55 s. The two oldest nodes, which use more CPU for the same traffic, ended with the fewest cameras and feeds.

## Wrong guess

**One gain suits both parts of the load.** With a gain of 0.3 a second, the closed loop in `planner_test.go` gave an added node 38% more viewers than its share, and moved 300 of them back
a minute later. Three nodes that each give 3% a second fill a fourth in 8 s, while the mean CPU time lags by 5 s. The gain now falls from 0.35 to 0.06 as CPU time outweighs the traffic.
A lower gain for all would have slowed the return of cameras to an idle node, where the count is exact.

## What remains

- Only ownership and viewers follow the load. Replicas are spread evenly by count, and standbys only when they are chosen.
- Viewers move only within their node's subcluster.
- New cameras still go to the node with the fewest cameras.
