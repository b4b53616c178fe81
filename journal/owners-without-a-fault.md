# Owners that changed with no fault

## Problem

`tower-outage` must have no epoch change, and had 29 in one run and none in another. The county on nine virtual machines had 3,430 in 50 s. We suspected false suspicions, and then
nodes that were degraded in turn. The nodes log their changes by reason once a second, and one timeline of all logs showed something else.

## Causes

| cause | how it showed | change |
| --- | --- | --- |
| A node that came over 2 s after another was a newcomer for a minute, and a newcomer's low load started the balancing at once. The founder of a cluster always sees the others arrive that late. | In `tower-outage` every change was a rebalancing. None followed a suspicion, and most came as the cameras returned, when the CPU times differ for some seconds. | A node is judged once, at its arrival. It must then have under half of the mean traffic, and the traffic must be older than its arrival. |
| The minute of imbalance counted while *any* node was out of range, and the balancing went on until *all* loads agreed. Noisy hosts never agree. | On the nine hosts about half of the changes were rebalancing, by our reading of the timeline. It went on at 20 to 50 changes a second for a minute after the load had ended. | Both are counted for each node by itself. |
| A node that had just recovered from a degradation got cameras back within seconds. | The other half were watched cameras that left two degraded nodes, several times each. | A node that kept most of its cameras waits for the minute. One that lost them is on probation for a minute: [saturated-disks.md](saturated-disks.md). |

| `tower-outage`, epoch changes | seed 11 | seed 8101 |
| --- | --- | --- |
| before | 40 | 92 |
| after | 0 | 0 |

These are single runs on a busy machine. The changes were not measured apart, and not on the nine hosts. `rolling-restart` still ends with the busiest node at 1.10 times the mean, and `packet-limit` had no epoch change.

A first version began a node's minute only after its probation. A node that had been degraded six times then lacked a third of its cameras after two minutes, which an existing test found.

## A takeover as a site returned

A standby took a working camera just after its site had returned, with a replica from its own site. Another node of the site had reached the camera's replica 120 ms before the standby did. A member
that only others reach counts as behind a cut link, and the delay for that case counted from the start of the partition, so it had long passed. It now counts from when any node reached the member again.

## The remaining misses of the failover scenarios

| scenario | finding |
| --- | --- |
| `far-sites` | Its own seed had a p99 peak of 1,043 ms: nine of 900 peaks were over 1 s. The same seed with **no fault** had eight, of mostly the same cameras at the same times. Seven of the nine came over 5 s after the fault, and their frames had waited 200 to 800 ms for the modems. The weak links set this figure. |
| `noisy-hosts` | Seed 8101 had 99.984% on time, after 99.906% earlier. The worst pictures, up to 2.5 s old, were in the first 4 s, where a camera had three owners in a second because each began to stall in turn. The order of succession is fixed by the epochs, so a steadier standby cannot go first. We did not change that. |
| `degraded-node` | Seed 8102 had a highest peak of 1,079 ms. The earlier 1,612 ms did not recur, and is not traced. |
| `county` | At 0.4 of its size, three runs had 1,103, 1,175 and 1,581 ms from a reconnect to live video at p99. That is the second worst of about 108 samples. In the run with 1,175 ms it was a camera whose owner was killed 0.6 s after its links had returned. The run with 1,581 ms kept no history. |

The 1,002 ms of `site-loss` were not traced again. [failover-tail.md](failover-tail.md) has the earlier traces.

## Random seeds

At commit 2b9d08b5, `TestRandomMemberFaults` passed 99,999 of the 100,000 seeds from 7,000,000 on. Seed 7081934 has a `stale_epoch_frame`, and fails at ce968aa3 too.

All three members were cut off together, and went on to epoch 4 while the others reached epoch 20. The restarted agent and a viewer that had seen epoch 11 both returned to them. The node held its frames back until it learned of a later epoch.
By our reading of the trace and the code, the viewer's cursor then delivered them under the highest epoch that it had seen, as it must for a frame that two successive owners released. Skipping frames of a lower epoch would turn that common case
into a gap. It is a known issue.
