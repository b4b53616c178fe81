# Shortages across subclusters and sites

## Problem

Every controller read the reports of all nodes five times a second, and each second the cell report of every watched or weak camera. Both grow with the fleet.
With reports confined to a subcluster, each would regulate a shared link alone, and one with many watched cameras would fall to the low rate while another still
uploaded. A site's link, and the link between two sites, were no scope.

## Totals

The first reachable node of a subcluster merges its reports and sends them to every outside node, but only for a scope that a whole subcluster finds congested. One
node's few samples are often suspect by chance. Cell reports cross only near a watched camera that lacks capacity, or near a zone.

The test is a closed loop of 18 controllers behind one queue at 60% of their load, with each path landing on its owner.

| version | result |
| --- | --- |
| Merge all samples | Totals are an interval older, so the merged delay stopped growing when they arrived, and the test for a growing queue failed. A link was found after 1.2 s. |
| Leave out the delays of a subcluster that is congested too | The first nodes found it after 0.8 s, and the last after 1.2 s. For everything and for a site, the scopes of single nodes still started first, over 100 of them. |
| A node's scope starts the widest scope whose delay, less its spread, is enough | Right for everything. Nodes of other sites saw a wide spread, from the reports' ages, and kept 20 node scopes. |
| The same without the spread | One scope in each case, with a queue under 300 ms and the link over 85% used. |

The race between a node's scope and everything is older than the subclusters. It needs paths that land on their owner, which no earlier test had.

On real nodes, 15 in two subclusters with 360 cameras of 800 kbit/s behind a link of 150 Mbit/s: 100% on time, and the link 94.8% used. All 15 started their limits within 190 ms.

## The link between two sites

The first signal was the delay of the feeds whose replica is across the link. It passed the closed loop and failed on real nodes. A stalled feed gives no
sample, so some nodes never started limits. The full queue also held heartbeats back, so nodes suspected each other and cameras moved back and forth.

9 nodes in three sites, 240 cameras of 800 kbit/s with no low rate, 56 feeds. One link, which is offered about 37 Mbit/s each way, is limited for 25 of 32 s. One run each, on a busy host:

| version | 25 Mbit/s: on time | suspicions | epoch changes | 17 Mbit/s: on time |
| --- | --- | --- | --- | --- |
| feeds only | 92.3% | 347 | 67 | 96.3% |
| plus the queueing delay of heartbeats, and no verdict while a lane has a backlog | 89.9% | 321 | 39 | 92.6% |
| plus a suspicion that follows the latest round trip | 99.996% | 2 | 0 | 86.9% |
| plus 5 s for a verdict | 99.97% | 0 | 0 | 88.2% |
| plus moving the replicas of watched cameras off the link | 99.93% | not counted | 21 | 98.9% |

- The heartbeat signal alone gains nothing, because suspected peers give no samples. The longer suspicion was not run without the signal.
- Without the backlog rule, the 17 Mbit/s case had 77%. Socket buffers keep the link full after the cameras have slowed down, which looked like a longer route.
- With 1 s for a verdict, one node of nine still reached it, and sent unlimited for the rest of the run.
- At 17 Mbit/s the watched video alone about fills the link. False suspicions used to move cameras to the other two links, by accident, so ending them cost 8 points.
  With a low-rate track it was 97.0%. Now a queue of 150 ms to all nodes of a site, for 1.5 s, makes the owners of watched cameras choose replicas in the third site.
- **That gain is not certain.** On a second seed the run without those moves had 95.7%, and two runs with them had 92.8% and 96.9%. Feeds for viewers across the link still cross it.
- A route that becomes over 120 ms longer now limits the unwatched cameras that cross it for 10 to 25 s.

A site's internet link is tested only in the closed loop, because the simulator limits all sites together.

## With three members

A watched camera's frames go to both other sites, so moving its replica to the third site took nothing off the link. The rule and its detector were deleted; 49767cde added them.
The scenario of the table above, one run each on a busy host, in percent on time:

| version | 25 Mbit/s | 17 Mbit/s |
| --- | --- | --- |
| two members | 100 | 94.2 |
| three members, with the rule | not run | 96.7 |
| three members, without it, and a watched camera's standby counts in the scopes | 100 | 97.8 |
