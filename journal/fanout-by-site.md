# Fan-out from the member in the viewer's site, and the viewers' second connection

## Problem

Every frame went from the owner to the replica, back as an acceptance, and then to each node with viewers. Two thirds of the viewers thus waited one and a half round trips between sites,
and a popular frame crossed a link once for each node behind it. When a site hung, its viewers waited 350 ms and then for a TLS handshake, which one time in three went to the same site.
When it was cut off, their nodes went on sending heartbeats, and they stayed until the quorum's timeout.

## Fan-out

A member may show a frame when it accepts it, since it is then the second member that has. Other nodes subscribe to the member in their domain, and that subscription outlasts epochs.

The hard part is that replication is not a complete stream for a viewer. A standby gets frames only once the camera is watched, so it has no keyframe, and the owner does not wait for a member that lags.

| option | why not, or why |
| --- | --- |
| Replication sends the standby a GOP, and catches up a lagging member | It would cross the link for sites with no viewer, and tie release to the needs of viewers. |
| The owner sends a member's fan-out what it still lacks after a timeout | A congested link delays every frame past any timeout, and would then carry each twice. |
| The member stays subscribed to the owner, and names the series that replication is bringing (chosen) | A frame that does not follow the cache's last is held, and the subscription fills the hole. A gap of the camera costs one round trip more. A series counts as replicated only while frames keep coming, which a slow link does not change. |

## Second connection

| option | why not, or why |
| --- | --- |
| A shorter timeout, with heartbeats on both connections | Ten writes a second for each idle connection. A retransmission on the viewer's own link looks the same as a hung node, and a cut-off site is never silent. |
| The viewer asks the second node after a short silence | One more round trip, and still nothing for a cut-off site. |
| The second node reports that the first is late (chosen) | It has that node's heartbeats anyway, if both are in one subcluster. It speaks only while it hears most of its peers, so a cut-off node calls nobody over. |

The viewer still closes one connection before it subscribes on the other, so no frame arrives twice. A move for balance is the same with a named address. The source's 2 s of history make both gapless.

## What each part gains

Each variant removes one part. The four ran side by side on one machine of 32 cores, with data on tmpfs. Times are in ms, with one figure for each seed.

`site-loss` at a quarter of its size, seeds 44, 1044 and 2044:

| variant | delay p50 | bytes between sites | failover peak p50 | its p99 | where the owner was hit, p50 |
| --- | --- | --- | --- | --- | --- |
| all parts | 97, 97, 97 | 1.32, 1.30, 1.30 | 414, 431, 410 | 940, 1,030, 1,051 | 471, 519, 529 |
| all frames from the owner | 110, 111, 110 | 1.59, 1.52, 1.55 | 417, 410, 396 | 1,011, 1,254, 1,084 | 451, 478, 476 |
| no second connection | 98, 98, 98 | 1.30, 1.28, 1.32 | 461, 454, 469 | 969, 1,000, 1,127 | 478, 465, 590 |
| no [standby port](standby-port.md) | 97, 98, 98 | 1.30, 1.27, 1.31 | 485, 421, 409 | 1,004, 1,312, 1,239 | 540, 675, 617 |

`far-sites` at half of its size, seeds 45 and 1045:

| variant | delay p50 | bytes between sites | failover peak p50 | its p99 | where the owner was hit, p50 |
| --- | --- | --- | --- | --- | --- |
| all parts | 127, 126 | 1.68, 1.67 | 420, 417 | 1,027, 1,113 | 494, 516 |
| all frames from the owner | 159, 162 | 2.21, 2.29 | 444, 452 | 1,024, 1,260 | 504, 556 |
| no second connection | 125, 126 | 1.69, 1.66 | 428, 436 | 1,505, 1,546 | 522, 517 |
| no standby port | 126, 127 | 1.69, 1.72 | 477, 442 | 1,365, 1,293 | 632, 654 |

The members' fan-out saves about half a round trip and a sixth to a quarter of the bytes. It gains nothing at a takeover, and its frozen share was 0.01 to 0.2 points higher in all five pairs. Part of that was the third mistake below.
The second connection gains 40 ms at the median of a hung site, and 450 ms at p99 where a site is cut off.

In the virtual-time tests of `internal/api/live`, the peak picture age of a viewer whose node hangs or is cut off is below 220 ms. Without the second connection it was 350-400 ms.

A node first kept links to all three members of each camera that it served, so that a change of source needed no handshake. On 60 hosts every node that we sampled had 59 links. With a link to the source alone,
36 local nodes with 400 cameras had 28-35 links instead of 35, and used 3.93 cores instead of 3.98, in one run each. The failover peak through a hung node and a hung site was 365 / 603 ms against 373 / 602 (p50 / p99).

## What went wrong

- Members first cached every watched frame, also with no reader, so that the viewers of a failed site could resume with no fetch. On three nodes every node then held every watched camera, which evicted the GOPs of unwatched
  ones: 7 of 744 joins in `quarter-county` waited for a keyframe. A dead owner has no newer frames to fetch anyway. That design is in commit 9119cbcc.
- Members avoided a degraded owner as a source, as other nodes do. Both then subscribed to each other, and the owner lost the demand. A member now uses the other only while that alone hears the owner.
- A member that changed its source still named the series as replicated, and got nothing until its next renewal. A cut link froze its viewers for 550 ms.
- A member that did not yet know a new epoch fetched frames from the former owner for a subscriber that did, and passed them on under the new epoch. A subscription now carries the members.
- A source labeled the frames that it passed on with the epoch of its route. On 60 hosts, a site resumed after a pause, and viewers got nine current frames under an ended epoch. A former member had got them before their route,
  whose message a disconnected lane had refused. The label is now never below the frame's own.
- A node redirected its viewers only if it could not reach its source. The simulation found a source that was itself cut off from the owner, and a viewer frozen for as long.
