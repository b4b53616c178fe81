# Cameras in subclusters

## Problem

On 60 hosts with 10,000 slow cameras and 30,000 revoked ones, the coordinator's rescans were 19% of a node's CPU time, and 15% of three cores after
the cameras had gone. Every change of view visited every camera, which took 76-90 ms at 40,000 cameras, under the lock that a takeover needs. Each timer did
the same. Every commit was announced to every node, on the heartbeats' connection. The fan-out locked a stream for each registered camera four times a second,
and the replicator swept each assigned camera ten times a second. A busy node was suspected, which caused rescans and moves, which made more nodes busy.

A subcluster bounds the nodes that watch each other. It also means that the node that gets a camera's first Hello may know little about the nodes that
should serve it.

## Decisions

| question | choice | alternative, and why not |
| --- | --- | --- |
| Who chooses a pair | A node of that subcluster. Any other node asks it to adopt the camera, and repeats that every 500 ms. | Choosing from outside needs every node's list of reachable peers, for all 60 nodes. Clearing the record first and claiming it later costs two commits and a Hello's retry. |
| Which subcluster has most room | A draw by the camera's ID, weighted by the cameras that each lacks to a common level, which is 5% above the mean. | With the plain maximum, every node sends a burst to one subcluster, because the counts follow the commits. The edges of one camera would also disagree more often. |
| Who evacuates a dead subcluster | The voters' heartbeats give the verdict. The node to which the agent sends asks for the adoption, and the adopter checks the verdict again. | Voters that move every camera would also move the offline ones, which are half of a state's. Cameras never return, so a subcluster that boots late would stay empty, and their footage would be in two subclusters. |
| What a change of view visits | Groups of cameras with the same two processes, about 130 for a subcluster of 12. Only an affected group's cameras are evaluated. | An index by single member needs a difference between two views, and a rule for each field that can matter. |
| Timers | One heap entry per camera that waits. | |
| Who hears of a commit | The old and new members, and a node that asked for an adoption. | The whole subcluster: its other nodes act only if both members fail, 1 s later. |
| How viewers' nodes hear of it | They also register with the replica, once a second, and either member names the next owner. | The watch may follow a voter of the failed site. Subscribing to the replica only once the owner is late needs a faster timer than the hub's 250 ms. |
| How edges hear of it | A relayed datagram carries the edge's epoch. A member with a higher one forwards it and announces the record. | Forwarding every misdirected datagram would keep a path on an edge that cannot get the owner's replies. |
| When other nodes step in | After 2 s in which the survivor has taken over nothing, and each node for its share first. | Before, all of them raced for every camera 2 s after the fault, which is just when a slow etcd is still serving the survivor. |

## Measurements

`go test ./internal/ownership/coordinator -run '^$' -bench Coordinator`, for one node of 60 with all cameras assigned, on a busy machine:

| | 1,000 cameras | 100,000 cameras |
| --- | --- | --- |
| a change of view that affects no pair | 0.14 ms | 0.15 ms |
| the change of view that reports a site's loss | 0.28 ms | 4.8 ms |
| loading the records at a start | 1.9 ms | 92 ms |

`TestWorkFollowsTheAffectedCamerasAndNotTheFleet` counts the work: no evaluation in a steady cluster, and one announcement for each takeover, where there was one
for each node. In a profile of `region`, the ownership packages took under 3% of the nodes' CPU time. Half of that decodes the records that the watch delivers.

## Wrong guesses

- **An edge opens a link only when it relays.** With all voters down, nothing reports that another subcluster's owner works, so the edge stayed silent and never
  opened one. It now opens links to both members while a camera sends (`TestOutsideEdgeRelaysWithoutAnyVoter`).
- **A node that is absent from the view was removed.** That ends an unsealed epoch, so the view must hold all nodes of the cluster, and not only the subcluster's.
- **A route from a peer is as good as the record.** A promoted replica publishes its history under the old epoch just before its own route. If the old owner's
  message came first, the history would count as stale. A node therefore ignores a route that names itself.

## What remains

- Between subclusters, load is a count of cameras. [Within one it is measured, and evacuated cameras return](measured-load.md).
- Every node still decodes every changed record, and keeps all of them.
