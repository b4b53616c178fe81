# Checking three members

## Problem

The takeover by promise replaced the rules on which fencing rests. A breadth-first model had covered promises, seals and revocation for two
configurations, with no frames, agent, clones, restores or liveness. The [deterministic simulation](deterministic-simulation.md) had those, but its checks
looked only at frames. It noticed a missing seal only if a device still sent to the old members: in 8 to 12% of the seeds for the crudest breaks.

These checks and faults were written from the invariants, apart from the protocol's code and partly before it.

## Checks

| check | what it requires | what it reads |
| --- | --- | --- |
| `unfenced_epoch` | When an owner starts an epoch, a record omits a configuration, or an edit succeeds, at most one running member is still open to each earlier epoch. No two members promise an epoch after that. | The Updates of each coordinator, and the committed records. |
| `unaccepted_frame` | A frame that is stored or shown under an epoch was sent by that epoch's owner to a member that was still open to it. | A marker in each payload, which is searched for in the mesh's messages. No message is parsed. |
| `broken_promise`, `epoch_conflict` | A process's epoch never falls, each epoch has one owner, and each configuration passes all earlier reservations, also across a restore. | Updates, records and the agent's sessions. |
| `contradicted_sequence` | No epoch grants a lower incarnation than an earlier one has shown. | Publications and sessions. |
| `early_acknowledgement` | Now also two failure domains. | The disks. |
| `liveness` | Now also, in a tenth of the member seeds: ownership and replication fall silent and hold no memory. | Requests, message kinds and counters. |

The first is a check on state, so it fails in the step that makes the mistake, whether or not a frame follows. The checks on frames stay, because
they show that the data plane obeys the Updates.

We did not extend the breadth-first model. The protocol ran in the simulation before a larger model could have, and the simulation tests the code itself.

## Faults

`RunMemberSeed` is a separate generator, so the other seeds keep their scenarios. It adds faults of two members, a fault in the instant of a promise,
suspicions that use up a reservation, all of those without a quorum, lost messages, stalling hosts, a blocked mesh port, a device that stays with a
replaced owner, a copied spool that the replica does not see, edits in a row, removed nodes, and restores with a late merge. In two fifths of its seeds the cameras
are mostly unwatched, and in about a tenth they upload on demand. A seed costs about 75 ms of one core.

Random overlapping faults can only require recovery. The tests of one failure domain require more: a live picture during the fault, no gap, and no
unsealed configuration, with a quorum, without one, and directly after a planned change. They found most of the bugs.

## The checks can fail

`TestEachShortcutViolatesACheck` patches twelve shortcuts into one build. The first four are the model's.

| shortcut | first failing seed | check |
| --- | --- | --- |
| One seal suffices | 5 | `unfenced_epoch` |
| A restart keeps the membership | 4 | `unfenced_epoch` |
| Only the last predecessor is listed | 18 | `unfenced_epoch` |
| A takeover needs no promise | 1 | `unfenced_epoch` |
| The owner does not wait for seals | 1 | `unaccepted_frame` |
| A promise does not reach the shard | 8 | `unaccepted_frame` |
| An edit passes only the current epoch | 1 | `epoch_conflict` |
| An edit succeeds before its seals | 7 | `unfenced_epoch` |
| A restore skips no epoch | 56 | `epoch_conflict` |
| A frame is released when it is sent | 1 | `unaccepted_frame` |
| A successor trusts its own position | 1 | `contradicted_sequence` |
| An acceptance counts as the second copy | 1 | `early_acknowledgement` |

The seeds are those of bc6e2640. Any change of timing moves them. Four shortcuts showed a weakness first:

- A restart that keeps the membership passed 1,000 seeds without a fencing violation. The check looked at the members only when the cluster relied on an end,
  and this shortcut reopens an epoch later. It now also runs at each promise.
- Listing only the last predecessor took 197 seeds. A fault with three edits in a row brought that to 24.
- An owner that does not wait passed 2,000 seeds. The shard still had a provisional early return for that case, so the code that the patch changed never ran.
- An edit that succeeds early could not have failed: the simulated operator waited for more than the real service does.

## Findings

No seed has found a violation of fencing in the promises or the seals themselves.

| found by | fault in the product | fix |
| --- | --- | --- |
| `epoch_conflict`, 11% of the seeds | A gateway's claim raised the epoch by one, inside the old reservation. | It renews the reservation. |
| One fault after a planned change, 23 of 500 seeds | A member that left reported its position only to the new owner. If that failed within a round trip, its successor waited 500 ms and issued a new incarnation: a gap. | It reports to all new members. |
| A blocked mesh port, 42 of 600 seeds | A site that kept etcd took cameras from two members that served them, and the two sides then took them from each other every 1.2 s. With lost heartbeats alone, the owner's replacement had won that race by about 100 ms until a timeout was shortened. | A node that misses most voters never gives up on seals. |
| A lasting partition | A viewer stayed frozen on a node whose source was a member that was cut off from the owner. | The node tests for a route to the owner. |
| A cut-off site with no quorum anywhere | The camera survived, and its viewers in that site stayed frozen. | The standby connection calls them over. |
| `liveness`, 2 of 3,000 seeds | An agent that had the replica's token repeated its Hello for ever. | The owner gets that Hello too. |
| One fault after a planned change, 2 of 200 seeds | Once the standby got frames only for its readers, the last frames could be only on a replica that had just left. | The successor fetches from it too. |
| A first viewer on the standby | It did not end the damping of the takeover, which only the replica proposes. | The standby passes it on. |

The simulation missed one violation, which a run on 60 hosts found. A former member that resumed with an outdated route passed current frames to its site under
its old epoch. The checks covered publication on the members, and not the epoch of a delivery. With that check, a fault for joins on a resuming site found it in 1 of 1,000
seeds that had only this fault. It needs lanes that reconnect one by one. `TestResumedMemberPassesFramesOnUnderTheirOwnEpoch` failed for 8 of 10 seeds before the fix.

Wrong guesses about the checks:

- "No later epoch shows a lower incarnation" failed in 12 of 4,000 seeds. An agent may send frames of its former incarnation after a new grant, which harms no viewer. The check now compares grants.
- Two restores of backups that are seconds apart reuse epochs, because the skip follows the backup's age. Only the agent's highest epoch prevents a conflict then, as before. The fault now restores no backup that precedes another restore.
- A restarted process served viewers before it had caught up, which a real one does not. That caused gaps in 37 of 200 seeds without a quorum.

One gap in 300 seeds remains, with a cut link between sites, no quorum and a load balancer: both of the agent's paths kept landing in the site that is cut off from the owner, for 1.3 s.

## Long runs

| commit | run | result |
| --- | --- | --- |
| cbdc2620 | 50,000 member seeds, and 18,000 of the three older generators | All passed. |
| 2ce5fd09 | 102,000 member seeds from 1,000,000: 2.5 billion steps, 879,000 faults, 133,000 epochs by promise, 28,600 unsealed configurations, 32,000 revocations, 11,000 restores | One failed, by a fault of the idle check: a former member's timer kept a camera's state for two minutes, and the check allowed one. |
| 2ce5fd09 | Member seeds from 2,000,000, stopped early | One failed, by a fault of the check: a copy of a spool had sent a frame in the new epoch, and the original then sent it to the unsealed one. That is the documented limit. |
| 2ce5fd09 | `test/promises` with `-sites -scale 0.25`, seeds 371001 to 371030, five at a time beside the simulation | All passed. Steady cameras under single faults had 4 gaps, all in one seed, and pictures up to 1.1 s old. |
| 05d437dc | 40,000 member seeds from 3,000,000, and 6,000 of the three older generators | All passed. |
| Shortly before 1156695b | `test/promises` with `-sites -scale 0.25`, seeds 381001 to 381030, at a load average of 370 | Nine failed, with the simulator up to 46 s behind: false gap states, failed replays and frames without an acknowledgement, but no acknowledged loss. They passed with less load. Their histories were not kept, so the false gap states are not traced. Six seeds on two cores did not reproduce them, because the simulator then sent almost nothing. |
| 1156695b | 100,800 member seeds from 6,000,000, with the idle limit of 60 s | All passed. |
| 1156695b | `test/promises` with `-sites -scale 0.25`, seeds 391001 to 391030, ten at a time | All passed. |

Both failed member seeds pass with the corrected checks. Of 34 earlier runs of `test/promises` on an overloaded machine, two failed, each with the simulator seconds behind.
In seed 370012 restarted nodes took over the 3 s that the checker allows, so a timeline truthfully said `unavailable`. It passed at a later commit with less load.
In seed 370022 the checker was wrong: the simulator dates a backlog before its camera's registration, and a node that has no report of it yet calls that time `never_captured`.

## Epochs on hosts that stall

Four watched cameras ran for five virtual minutes, on hosts that pause for 30 to 600 ms for a quarter of the time. The mesh's verdicts on slow nodes are not modeled.

| hosts that stall | epochs used by a camera | 22 bits then last |
| --- | --- | --- |
| 1 of 3 | 1 to 10 | 4 years or more |
| 6 of 9 | 10 to 29 | 1.4 years or more |
| all | 128 to 195 | 75 to 115 days |

That counts only time in which the camera is watched and the hosts stall.

## The idle check keeps its limit

Commit 05d437dc gave the idle check 11 minutes, and 100,000 seeds passed with that. The limit is 60 s again, because a longer one hides work that outlasts a storm.
Under it, one of the 102,000 seeds at 2ce5fd09 failed that check. A former member now drops its timers.
