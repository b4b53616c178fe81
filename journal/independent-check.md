# Independent check of the promises

The simulator's checker was written together with the system, so it could share its mistakes. `test/promises` is a
second checker. A model that wrote no other part of fieldcam beforehand wrote it from the documents, without reading
the first. It works from a [history](../docs/history.md) alone. A seeded generator gives it new scenarios.

```sh
go test ./test/promises                                   # each check can fail; one short real run
go test ./test/promises -run RandomScenarios -v -timeout 0 -parallel 2 -seeds 1..30 -scale 0.1 -output /tmp/runs
go test ./test/promises -run ExistingHistory -v -history /tmp/runs/seed-7/history
```

`FIELDCAM_TEST_BINARY` names a fieldcam binary to use instead of a new build. With it, a `go test -c` binary runs the
random scenarios on a machine without Go.

## Promises and checks

Checks in bold have no counterpart in the simulator's checker.

| promise | source | checks |
| --- | --- | --- |
| An acknowledged frame is on two nodes and can be replayed. | guarantees 1 | `acknowledged_lost`, `under_replicated`, **`false_acknowledgement`** |
| One unreachable node hides nothing. A replay starts at a keyframe and is in sequence order. | storage | **`replay_failed`**, **`replay_incomplete`**, **`replay_order`** |
| Unreachable footage is reported as unavailable, never as absent. | storage | **`false_absence`** |
| A sequence names one frame for ever, even with clones and restarts. | protocol | **`sequence_reused`**, `corrupt_frame` |
| Capture times are right to 1 s, whatever the camera's clock says. | simulator | `capture_time_error` |
| One epoch at a time. Stale epochs are refused. | guarantees 2 | `epoch_conflict`, `stale_epoch_frame` |
| A revocation succeeds, and nothing sent after it is accepted. | guarantees 2 | `revoked_frame`, **`revoked_session`**, **`revocation_incomplete`** |
| A node that has not caught up calls no valid key revoked. | design | **`false_revocation`** |
| The jitter buffer starts at zero and holds at most 1 s. The mark allows 300 ms for the source. | viewer protocol | **`playout_delay`**, `unmarked_delay` |
| A clone is refused while the enrolled spool is connected. | guarantees 2 | **`clone_admitted`** |
| Sequences rise. Each jump is reported and is followed by a keyframe. | guarantees 3 | `order`, `unreported_gap`, **`undecodable_frame`** |
| The view is live or marked, and moves to a working node. | guarantees 4 | `unmarked_delay`, **`stalled_view`** |
| The recording fills in. | guarantees 4 | `recording_gap` |
| A viewer never causes a keyframe request. | viewer protocol | **`keyframe_request`** |
| A node keeps its memory budget and does not exit. | simulator | `memory_budget`, `node_crash` |

**`empty_history`** rejects a run in which nothing happened. One node fault should also cause no gap and no picture
older than 1.5 s. Overload may cause both, and a history does not show it, so the checker prints these as figures for a
camera group with ample links.

A history cannot show the other promises. Their tests were not written independently.

| promise | tests |
| --- | --- |
| Both copies are synced before the acknowledgement; a power loss loses none. | `early_acknowledgement` in the deterministic simulation, `TestAcknowledgedFramesSurvivePowerLoss` |
| One-way and partial partitions; full, stalled and corrupt disks; drains. | `internal/sim/deterministic`, `internal/store`, `test/faults` |
| A stolen camera gives up no footage; rotation keeps its backlog. | `TestDeviceLifecycle`, `TestRecoveredCameraUploadsItsStolenTimeOnlyAfterApproval` |
| Roles, audit log, retention, holds, signed exports, installation. | `test/api`, `internal/audit`, `internal/recording`, `test/deployment` |
| The browser's mark and pictures. | `test/browser` |

## Scenarios

Each lasts 40 s, has about 200 cameras at scale 1, 3 to 5 nodes, either landing, and all ten event types. It has one
kill, one pause and one partition, and one or two of: overlapping faults of two nodes, a restart of the whole cluster,
and a node that fails repeatedly. At most one node loses its data, by an empty disk, an old disk or a permanent kill.
Most camera events, revocations, joins and replays fall within 0.7 s of the start or end of a node fault.

## Runs under load

Six to eight at a time on a 32-core machine, with about 80 to 120 cameras each.

| seeds | commit | passed | failures |
| --- | --- | --- | --- |
| 101-116 | 56e9c41, before findings 1 and 2 were fixed | 5 of 16 | Capture times, incomplete replays, and one node exit whose log was not kept. |
| 101-116 | 805c4fe | 16 of 16 | |
| 201-218 | 805c4fe, beside 36 fuzz tests | 13 of 18 | Four had wrong capture times, in invalid runs with 3.5-5 s of simulator lag, where agents follow the schedule's clock. One replay did not look for its keyframe in the previous incarnation: fixed in b40127a. |
| 201-236 | 8091792 | 32 of 36 | Three admitted a clone just after a node resumed from a pause: fixed in 91e24f4. One restarted node found its port taken, probably by a concurrent run. |
| 201-248 | 91e24f4 | 46 of 48 | A displaced clone got a session after a failover: fixed in 8d63a22. Seed 236 replayed 3 s after one holder's disk was rolled back, while another node was down; the replay said "unavailable", which the documents allow and the checker does not. |
| 201-236 | 8d63a22 | 36 of 36 | |

In 7 of those last 36, cameras on ample links had 1 to 7 reported live gaps under single faults. Those runs were not traced;
[failover.md](failover.md#gaps) has two causes of such gaps, found later and fixed.

The 30-minute soak at 56e9c41 had 13 frames with wrong capture times, one of them by 4 s, among 17.8 million. That fits finding 2, but the soak was
not repeated after its fix.

## Runs after the overload changes

Commit 27cdc6c queues and sheds unwatched cameras, rotates source ports, paces writes to viewers and uses HTTP/2
between nodes. Each scenario ran once on a 32-core machine. Simulator lag was under 10 ms at p99 in all of them.

The documents' new promises are outside a history: the replay flag "continuous", withheld footage that only the
device's clock has dated, complete audit searches, and downloads that end when a camera changes group. Only their
authors' tests cover them. `stalled_view` needs timely acknowledgements, so it would also miss a watched camera that
was shed by mistake.

At scale 0.5, up to half of a scenario's cameras have no permanent viewer, and in some almost none. The deterministic
simulation gives each camera a viewer and has no shedder. So three more scenarios were derived from seeds 337-339:
five times the cameras, camera events and replays, 20 `coverage` viewers, and 15 extra viewers that switch among all
cameras. At most 15% of the cameras were watched at a time. From 5 s to 25 s of the measured time, all nodes were
confined to a few CPUs, as `scenarios/overload.sh` does.

| run | result |
| --- | --- |
| Seeds 301-336, 93 to 120 cameras | 34 of 36 passed. `replay_incomplete` in one replay each of seeds 326 and 327. |
| Seed 337: 930 cameras, 5 nodes on 3 CPUs, shed level up to 20 of 120 | Passed. |
| Seed 338: 1,095 cameras, 3 nodes on 2 CPUs, level up to 28 | `replay_incomplete` in 52 replays, all at one instant. |
| Seed 339: 1,105 cameras, 4 nodes on 1 CPU, level up to 120 | `capture_time_error` in 57 of 1.3 million frames: finding 7. |
| Deterministic simulation, 100,000 seeds | Passed, with 784,463 faults and 23.9 million acknowledged frames. |

The three `replay_incomplete` failures are the checker's, as in seed 236. One node had returned with an old or empty
disk, and another was down or paused before repair could copy from it: already in seed 326, and within 1 s of the first
node's start in seeds 327 and 338. Each replay reported the range as `unavailable`, and every frame had two copies at
the end. To be exact, the checker needs the `disk` of each fault and the end of its repair in the history.

Under single faults, cameras on ample links had 1 or 2 reported gaps in 4 of the 36 runs, and a picture age of 1.6 to
2.0 s in 7. The three overloaded runs had 8, 16 and 133 such gaps, and peaks of 1.6, 1.8 and 5.5 s. No such picture was
marked live. These were not traced.

## Runs after the fix for finding 7

Each ran once at 1fed97f on a 32-core machine. Those with 1,000 or more cameras ran alone, and the others up to nine at
a time, so they check violations and not timings. Simulator lag was under 20 ms at p99 in all of them.

| run | result |
| --- | --- |
| Seed 339, overloaded as above | Passed, with 1.3 million acknowledgements. |
| Seeds 341-376, 86 to 122 cameras | 33 of 36 passed. `replay_incomplete` in seeds 341, 357 and 358. The simulator's checker passed all 36. |
| The 15 shared scenarios other than `county`, at scale 1, with the simulator's checker | All passed. |

Seed 339 did not repeat the cause of finding 7: the 40 cameras that restarted during the overload waited at most 3.6 s
for a session. The evidence for the fix is therefore its unit tests.

The three failures are again the checker's. In each, the whole cluster had restarted, and one node had returned with an
empty or old disk. Every missing frame was acknowledged before that disk was lost, was reported as `unavailable`, and
had at least two copies at the end. In seeds 341 and 357, another node had not finished starting. In seed 358, a node
with 62 MB under-replicated was killed 3.9 s after it had started, before repair had finished.

Under single faults, cameras on ample links had 1, 2, 8 and 20 reported gaps in 4 of the 36 runs, and a picture age of
1.6 to 2.6 s in 6. Seed 339 had 107 such gaps and a peak of 5.3 s. No such picture was marked live. These were not traced.

## Small runs

These ran at scale 0.1 on 8 shared cores at a load average of 40 to 85. The simulator lagged by seconds in many, so
they say nothing about timing.

| seeds | code | passed |
| --- | --- | --- |
| 1-12 | before the fixes below | 0 of 12 |
| 1-12 | with the fixes for findings 1 and 2 | 8 of 12 |
| 13-24 | with all fixes | 12 of 12 |

All four failures in the second row had over 3 s of simulator lag. Each had a replay that failed or was incomplete: in seed 1
no node had finished restarting, in seed 7 the two live nodes suspected each other, and in seeds 2 and 10 a second
node failed soon after a disk was lost. Seed 1 also did not finish its backfill in 120 s. The checker counts a node as
faulty for only 3 s after its restart, and a history names no lost disk, so it can demand a replay that the documents
do not promise. That limit was left as it is.

## Findings

1. **A partitioned node hid saved footage** (8 of the first 12 seeds). A node that was cut off, or had just resumed,
   answered a replay at once with an `unavailable` gap, and the client accepted it although every other node had the
   frames. The simulator's checker does not examine the completeness of replays during a run. Refusing such requests
   would stop a sole survivor from serving what it has. Instead the node waits 2 s, in which it reconnects or the
   client's request to a second node wins. The Go client now also continues an interrupted replay on another node,
   and exports from a ready one. Tests: `TestReplayContinuesOnAnotherNodeWithoutDuplicates`,
   `TestExportAvoidsANodeThatIsNotReady` and two in `internal/recording/replay_test.go`.
2. **A slow first handshake gave a backlog wrong capture times** (6 of 12 seeds, by up to 5 s). The agent took the
   middle of the round trip as the time of the owner's reading, although the round trip included an outage or the
   owner's wait before it admits a clone. An 8 s outage gave an error of 4 s in a unit test. The agent now repeats a
   first handshake that took over 1.5 s, up to three times. Test:
   `TestOutageDuringTheFirstHandshakeDoesNotShiftCaptureTimes`.
3. **Backfill starved on a CPU-starved host** (3 of 12 seeds, at a load average of 80 on 8 cores). Some cameras uploaded
   nothing for 100 s. The histories and the code suggested the overload shedder, whose level fell 25 times more
   slowly than it rose and always held the same cameras. It now falls faster and rotates them.
4. **A test had been made easier.** `TestSingleFaultKeepsEveryViewerLiveWithNoGap` had been moved from a load balancer
   to direct landing after it failed on 2 of 420 runs. That is not as strict. It now runs both with the same limits.
   The tail itself remains: behind a balancer that keeps a failed node in its draw, a picture can pass 1.5 s. It is
   then marked degraded.
5. **The simulator over-counted keyframe requests.** It took an agent's own request, made on reading an
   acknowledgement, for one from the cluster. The simulator was corrected.
6. **A slow first heartbeat could shift cluster time.** A node counted a peer's wall clock after one round trip of any
   length, with an error of up to that length. This was found by reading the code after finding 2, and was not seen in
   a run. A peer now counts only once its offset is known to 200 ms. Test: `TestPeerClockIsPreciseOnlyAfterAFastRoundTrip`.
7. **Four slow handshakes in a row gave wrong capture times** (seed 339 at 27cdc6c). Three restarted cameras waited 14
   to 18 s for a session on overloaded nodes. The first frames that they sent were recorded 1.4 to 5.9 s late. The fix
   for finding 2 discarded three late Welcomes, but accepted the fourth and took the middle of its round trip. A later
   measurement corrects only the frames not yet sent. A unit test that delays every Hello by 4 s reproduced it: 37
   frames were 2 s late. Their uncertainty covered that error, but they were not flagged as estimated.

   Since 1fed97f, a run also discards first Welcomes that took over 2 s, until their round trips total a minute, each
   counted up to 5 s. A time with over 1 s of uncertainty keeps its estimated flag. Two tests failed without the fix.
   2b81373 removed the wait, and replaced them with `TestOverloadDuringTheFirstHandshakesFlagsCaptureTimesWithTheirError` and
   `TestVideoOnASlowLinkDoesNotWaitForABetterClock`.

   The cost is that a restarted camera sends nothing while it waits. In the same fixture, with a wall clock that was
   wrong by an hour, every frame's uncertainty covered its error:

   | delay of every Hello | first session after | largest error without the flag | with the flag |
   | --- | --- | --- | --- |
   | 1.6 s | 8 s | 0.8 s | no such frame |
   | 2.1 s | 65 s | 0 | 1.1 s |
   | 4 s | 69 s | 0.03 s | 2.0 s |
   | 15 s | 211 s | 0.03 s | 7.5 s |

   The errors are the same with an exact GPS time, because the slow measurement replaces it. Neither checker exempts
   flagged frames, so a run whose handshakes stay that slow would still fail `capture_time_error`.

## With tracks, shared links and shards

`go test ./test/promises -run Random -seeds A..B -scale 0.25`. Seeds 70101-70112, 70201-70215 and 70301-70306 found false `lost` and
`never_captured` states at the borders of gaps, and a restore that lacked the newest holds was found beside them. Those are fixed.
Of seeds 80101-80132, on commit 33c8466, 28 passed. Three seeds were then run five more times each. No acknowledged frame was lost.

| seed | check | cause | state |
| --- | --- | --- | --- |
| 80104, 80121 | `picture_order` | The display rule took a 2 s difference of two loose age bounds for a clock step. Our first guess, estimated times, was wrong. | Fixed: the rule now needs proof. Six runs pass. |
| 70207 | `picture_order` | The agent corrected its clock by 471 ms between the two tracks' frames. | Fixed: source-delay.md. |
| 80104, two of six runs | `epoch_conflict`; `node_crash` in raft, "need non-empty snapshot" | All five nodes are killed at once, and a voter returns with an old disk. It seems to be elected with an old log. Not traced; the forced election in internal/cluster/campaign.go is new, and 25b47ab was not run on this seed. | Fixed: [voter-rollback.md](voter-rollback.md) |
| 80121, one of six runs | `false_absence` | With two nodes down, a replay with audio reports only the main video's gaps. | Fixed: every track has gaps. |
| 80131 | `false_loss` | A lost range is extended to a saved one 80 ms away, over two frames that are still to be uploaded. | Fixed: [gap-proof.md](gap-proof.md) |
| 80132 | `replay_incomplete` | Footage is `unavailable` 0.3 s after the last node of a killed cluster restarts. | The checker's error: the node waited for a quorum. |

## With the restart rule and the jitter buffer

Each ran once at a441550, five at a time on a shared 32-core machine. No acknowledged frame was lost.

| run | passed |
| --- | --- |
| Seeds 70207, 80104, 80121, 80131 and 80132, at scale 0.25 | 5 of 5 |
| Seeds 91401-91430, at scale 0.25 | 29 of 30 |
| `power-failure`, seeds 91501-91520, with both checkers | 20 of 20 |

Seed 91427 failed `replay_incomplete`. Of three nodes, one returned with an empty disk at 14.5 s, one was down from 23.4 to 31.0 s,
and one restarted at 24.5 s. Replays at 27.8 s reported 1,858 frames as `unavailable`, where the checker counts only one faulty node.
Repair had ended at 19.2 s. The restarted node waited for the absent voter, as the restart rule requires, and served no footage until 31.8 s.
Every frame had two copies at the end. The checker was wrong: it now counts a restarted node as faulty while a majority of three
voters has been absent and the last is not back. That change was reviewed separately, and the saved history passes.

## With the event loop and the shortage controller

| run | commit | passed |
| --- | --- | --- |
| Seeds 92001-92016 | 6799883 | 16 of 16 |
| The five named seeds, and 93001-93030 | 3633533 | 34 of 35 |
| `power-failure`, seeds 93101-93120 | 3633533 | No violation in 20; the simulator lagged in four. |
| The five named seeds, 93018, and 94001-94030 | 4d376f9 | 36 of 36 |

Seed 93018 called 40 ms between two frames of a clone `never_captured`, while the enrolled device had a frame of that time in its backlog.
A camera with a provisional device now claims no pause. Spans do not record their device, so the claim returns once that device is approved
or the key is replaced.

## Sites, consoles and upload policies

    go test ./test/promises -run RandomScenarios -v -timeout 0 -parallel 2 -sites -seeds 1..16 -scale 0.2

`-sites` selects a second generator, so old seeds keep their scenarios. It has 6 to 15 nodes in three sites, faults of whole sites and of their links,
stops, new nodes or a power failure, consoles, alerts, backlogs, cameras that upload on demand, and footage requests.

The checks below were written by the model that also wrote their counterparts in the simulator, so they are less independent than the
others. They use other rules where that is possible. The simulator judges a timeline by which nodes held each frame, and this checker by the faults alone.

| promise | checks |
| --- | --- |
| One site is one failure while copies are spread. | `replay_failed`, `replay_incomplete`, `revocation_incomplete`, which two faulty nodes of one site used to suspend |
| An acknowledged alert reaches every console, and stays there. | `alert_lost`, **`alert_unacknowledged`**, **`console_disconnected`** |
| A timeline's states are true. | `false_gap_state`, which here also covers `not_uploaded`, `never_captured`, `expired` and `unknown` |
| A footage request completes, and then all of it replays. | **`request_incomplete`** |

The first eight seeds found one fault, and it was the simulator's. `alert_unacknowledged` failed in four of them, always for a press just
before or during a fault. The agent then has to read the alert back from its spool. It writes events into preallocated reserve files, and the emulated disk returned
such a file's old zeros. We first suspected the takeover and the barrier that waits for the audit log; the agent's count of pending frames, which was 0, ruled those out.

After that fix, seeds 1 to 16 passed at scale 0.2. So did four scenarios on 15 nodes: a site that stays dead while three nodes join, a site that returns with
empty disks, one that returns with old disks, and an archive through a paused site, an outage and a dead site. The last showed that this checker ignored `archived`.
