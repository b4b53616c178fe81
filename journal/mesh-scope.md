# Links on demand, and timeouts between sites

## Problem

Every node had four lanes to every other, and every change of any node woke every observer, each of which rescanned the fleet. The heartbeats
themselves were cheap: 0.14 cores a node at 64 nodes. So the aim was to confine the reactions, while any camera and viewer can still use any node.

## Decision

There is one kind of link. It is permanent inside a subcluster and to the voters, and otherwise open while either end has used it in the last 30 s.
The voters report every node's state to all nodes when it changes, so that `status`, placement and the choice of index nodes need neither a link nor a call.

- **Closing.** The first design let any inbound connection open a link. The end that closes later then redials and opens the other again, for ever. Now
  only a preface or heartbeat that says "I need this link" opens or keeps one. A connection that only answers is refused by a closed end.
- **Opening.** The queue holds messages until its lane connects, and a failure counts as a disconnect, so callers need no new case. The first heartbeats
  go out without waiting for a tick, which would add up to 150 ms.
- **Reports.** A node prefers the voters of its own site. With the link between two sites cut, the third site's voters reach everyone, and their word
  would send requests into the cut.

## What the outside links cost

60 local nodes, 600 feeds spread evenly, so each node had about 55 links. `fieldcam sim --profile --measure-idle`, one run on a busy host:

| per node, millicores | under load | idle, links still open |
| --- | --- | --- |
| all | 79 | 50 |
| the mesh | 27 | 18 |

The write of a heartbeat is two fifths of the mesh's idle part, and its CBOR a fifth. Slower heartbeats on outside links would save about 15 millicores a
node, which is 3% of a node that uses half a core. An outside edge copies an agent's probes to the replica once the owner is late, so that would cost failover
time. They stay at 50 ms.

## Distance and congestion

Heartbeats are pipelined, so distance alone causes no silence. It does matter in three places:

| place | fault at 100 ms | change |
| --- | --- | --- |
| slow nodes | By calculation, a distant site is over the margin of 100 ms for most of its peers, and counts as degraded. | The shortest round trip to another domain, up to 100 ms, is subtracted. |
| requests to etcd | A commit takes up to three round trips, so after 60 ms every request went to a second voter too. | The wait adds three measured round trips. |
| elections | The mesh's next change started a second election 110 ms after the first, before the vote request had arrived. | A repeat goes to the same candidate, which ignores it (stalling-voters.md). |

The same run showed an older fault: a starting node deposed a healthy leader whose link had not yet completed a round trip. Only a process that was once
reachable can now be lost.

15 nodes with 150 cameras and a round trip of 100 ms, through a paused site, a cut link and a killed site: 99.80% on time, no violation, and a peak picture age
of 1,278 ms at the median and 1,666 ms at p99 (one run, before the change to elections).

A congested link between sites loses heartbeats. shortage-sites.md has the runs that made the suspicion follow the latest round trip.
