# Replication with three members

## Problem

With one replica, every live frame waited for one particular node. A stall of that node froze the picture for as long, and its loss needed a commit before the next
frame could be shown. It also cost the camera a resend of all unacknowledged frames. A third member removes that wait, and raises three questions: where
the second copy goes, where a successor resumes when either follower may be ahead, and what it costs.

Unless a figure says otherwise, it is from one run on a machine that other builds kept busy.

## Release on either acceptance

Either follower can release a watched frame, and one count per follower acknowledges all frames before it. A follower that has missed frames may skip them only if the
owner marks them as accepted by the other. We rejected acceptance of single frames in any order: two positions could then cover a frame that nobody has.

`BenchmarkTakeover/sites`, in virtual time with 20 seeds, gives the peak picture age of cameras on a hung node, as p50 / p90 in ms. With every watched frame sent to both, a hung replica did not show:

| the hung node is the camera's | peak |
| --- | --- |
| standby | 306 / 429 |
| replica | 302 / 416 |
| owner | 412 / 598 |

## When the standby gets a frame

At first it got every watched frame. On three nodes that took 5% and 12% more CPU than two members, in two pairs of runs on a quiet machine, and it hurt where nodes are short:

| | two members | every watched frame to both | to the standby only for its viewers or a late replica |
| --- | --- | --- | --- |
| `narrow-ports`, on time | 99.83% | **74.7%, 91.2%** | 99.98% |
| `scenarios/overload.sh` at scale 0.8 on one core, on time | 99.98%, 99.98% | **93.5%** | **96.3%**, 99.98% |

The copy was not the only cause in `narrow-ports`. A degraded node handed all its watched cameras to the next, which was degraded a second later. A fix of that alone also gave
99.98%. The last column has the rules of "The second copy" for slow members too, so these runs do not show what each change gains.

The overload runs shared their one core with other work, and their results follow the machine's load more than the code. Under a lack of CPU every follower seems late, so we tried
sending no such copy while the owner's polls average over 8 ms. That run gave 97.0%, and the urgent lane still rose from 28 to 45 MB in 2 s during the overload. It was not kept, and
the cause of that rise is not known.

The price is the wait until the replica counts as late, which is one or two frame intervals. In `BenchmarkTakeover/sites` a hung replica then gives 309 / 440 ms.
A standby with viewers costs nothing extra,
since fan-out would send it the frames anyway.

Two faults followed. A replica that had just been replaced could be the only holder of the last frames, which gave a gap in 2 of 200 seeds. It now answers fetches
for a second. And an idle camera whose replica was lost uploaded nothing, at any time since there were three members, because the storing follower changed only while frames flowed.
That raised the p99 of a replay's first frame to 11 s on separate hosts; its small reproduction went from 21 to 1.7 s.

## The second copy

| option | verdict |
| --- | --- |
| The standby stores every watched frame that it gets. | Not built. A fifth of the cameras would have three copies, which is 10% more disk. |
| The standby stores from the change on, and the camera resends the rest. | Not built. Each stall of a replica would cost each of its cameras about a second of uplink. |
| The owner keeps frames until they are durable, and repeats overdue ones. | Chosen. The payloads are in the store's queue for most of that time anyway. |
| Any two of the three disks acknowledge. | Not built. It helps only while the owner's disk is slow, and copies to a third disk would then also start when all disks are slow. |

In `noisy-hosts`, 2,185 changes of the storing follower repeated 7,384 of 1.08 million frames, and no frame was dropped.

With slow ports or disks everywhere, each camera tried its standby by itself: `narrow-ports` had 1,100-1,400 changes, each of which repeated the waiting frames. `site-loss` on one saturated disk
had 1.7-2.2 times the recording between sites, against 1.6-1.9 with two members. A follower that is slow for any camera is now no target, and an owner whose own disk is overdue
repeats nothing. `narrow-ports` then had 56 changes. The saturated disk was not measured again.

The first version sent all waiting backfill again at each change, and took a late acceptance of the former follower for proof of loss. We found that by reading, after an
overloaded run had dropped 1,720 frames where two members dropped 7. Backfill now stays with its follower until it is overdue. That run was not repeated.

## Where a successor resumes

A promise carries no frames. Each member sends its position on the lane of the frames when it applies an epoch, so it reaches the proposer with the promise, and the
Welcome waits for nothing more. The frames that the successor lacks take a second round trip, which overlaps the Welcome's way to the camera. Sending
them with the position would need the proposer's position first, or send each watched camera's last 2 s at the moment of a site's loss. Fetches are rare: the runs of
`noisy-hosts` and `repeated-stalls` fetched at most one frame.

Across a commit, one member's position proves nothing: the other two may have taken over and shown a later incarnation. A member's position is therefore *partial* until it
has merged a second one. Two versions of this rule failed:

1. Only members of the new configuration reported. Placement replaced both followers at once, so the owner had no second position and issued a new incarnation.
   `noisy-hosts` had 561 gaps and 96.8% on time. With a report from the departing members it had 16 gaps and 99.91%. Other changes landed between those runs.
2. Departing members reported only to the new owner. If that failed within a round trip, its successor had none. That gave a gap in 23 of 500 seeds of a planned change with one fault.
   They now report to all new members, and 4,000 seeds have no gap.

## Routing

An edge that missed the owner first sent to any member that it reached. Behind a cut link no takeover comes, so that member answered with Resets for ever, and
`TestRandomLastingPartitions` failed. It now falls silent after 500 ms if another node hears the owner. Before that, the other nodes may only be slower to notice.

A partitioned owner dropped the data that it answered with a Reset. When the other nodes were only stalled, those cameras set the tail of `repeated-stalls`, since their agents
had to find the loss. It now keeps the data and sends no ack. In `BenchmarkTakeover/no-majority` that cut the peak of the running node's cameras from 834-847 to 810 ms at
the median, and by 19-31 ms at p90. The p99 is unchanged: it belongs to frames that were already 250-450 ms late on their links when the stall began.

A restarted agent's Hello waits up to 2 s for the silence of its former run. It got no answer meanwhile, gave up its ports, and in 1 of 250 seeds landed on failed nodes
for 6 s. A repeated Hello now gets a Reset with its own token, which agents take for a sign of life.

Agents send a Hello to the successor whenever an ack is overdue. The shard decided each of them again in every poll, for 5 s, which was 23 of 2,000 millicores in `quarter-county`. Such a Hello
now waits for a record or a late node.

## A session that continues at the successor

Members could get the session's secret, so that the agent sends to the successor with no handshake. To see what that could gain, we gave the Hello and the Welcome no
delay on the links of `BenchmarkTakeover`. Peaks of cameras whose owner hangs, as p50 / p90 in ms, with 20 seeds:

| | sites 20 ms apart | 60 ms apart |
| --- | --- | --- |
| with the handshake | 412 / 598 | 494 / 687 |
| with a handshake that takes no time | 365 / 545 | 451 / 643 |
| no fault on the owner | 306 / 429 | 350 / 487 |

Data that is already on its way during the promise could gain up to another one-way delay, about 45 ms; that is an estimate. Against it, the agent would not know where the successor
resumes, and would send live video twice after every false timeout. The secret would be on three nodes, with a key derivation and a replay rule for each epoch. We did not build it.
