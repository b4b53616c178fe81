# Takeover by promise

## Problem

A site's loss ended two thirds of all pairs, and each needed a commit in etcd inside the 1.5 s deadline. [With that path tuned](site-takeover.md), a hung site
that had etcd's leader still took pictures to 2.3-3.0 s at p99 when etcd shared a disk with video. Without a quorum nothing was taken over.

The design follows the idea of Vertical Paxos: etcd only chooses the members, and the members agree on the owner among themselves.

## Decisions

| question | choice | alternative, and why not |
| --- | --- | --- |
| Where a promise lives | In the process's copy of the record, whose epoch only rises. The shard, the edges and `Lookup` see the serving roles with no second field. | A promised epoch beside the record needed a conversion at every reader, and a stale first owner at each one that was forgotten. |
| Who may adopt an epoch | Anybody, from any source. Only a member that does not own an epoch creates it, so whoever hears of one knows that it is granted. | Separate messages for a promise, a start and an announcement. With one monotonic notice, loss and reordering need no cases of their own. |
| Roles in a reservation | Each epoch rotates them. The owner that was suspected becomes the standby, so the new replica is the member that has just promised. | Six permutations a round name every assignment, but use 3.5 epochs a change. |
| Who proposes | The replica alone. It is needed in every takeover anyway, so two proposers could only race. | A first viewer at the standby was then not noticed. The standby now passes that on. |
| Order of a commit | Commit, then seal, for every change. A seal is the application of a later record. | Sealing first needed a timeout for abandoned seals, a second path for moves, and stopped a camera whose change lost the quorum. |
| When an edit succeeds | After a second commit has removed the ended configuration. | On the seals alone saves one commit, but the deletion of a camera reads the record, and a success could later read as pending. |
| Who collects seals | The new owner at once, and the other members after 400 ms. They tell each other the result. | With the owner alone, one cut link and one dead member made a configuration unsealed. |
| How other nodes learn an epoch | From a member when they use an old one, and from a commit of the epoch after 1 s. | A new configuration after each takeover would use nine epochs for every stall. |
| A lost member that no node can replace | Dropped after 2 s for a watched camera, and after 30 s for others, when repair starts too. | Dropping it at once rewrites every record twice for a short loss of a site. Keeping it makes the next fault a loss of two members. |

## What each part gains

`go test ./internal/sim/deterministic -run '^$' -bench SiteTakeover -benchtime 30x` hangs one of three sites 20 ms apart, in virtual time. Its etcd has no
election, which flatters the commit. Figures are p50 / p99 in ms from the fault, for watched cameras whose owner was hit. Rows within a block share a commit.

| variant | next epoch | peak picture age |
| --- | --- | --- |
| two members: read, then commit | 353 / 396 | 536 / 643 |
| two members: commit with no read | 302 / 346 | 486 / 593 |
| three members: a promise at the suspicion | 278 / 323 | 466 / 671 |
| and at a late heartbeat, on the agent's word | 251 / 310 | 439 / 559 |
| | | |
| the same, after the agent got its port at the replica | 191 / 268 | 390 / 528 |
| the mesh reports lateness, instead of a poll every 100 ms | 174 / 267 | 377 / 515 |
| and with no word from the agent if the owner's whole domain is late | 145 / 177 | 347 / 502 |

The promise itself gains little while etcd is healthy and near. It gains by being cheap enough to start early, by not depending on an election, and with distance.
`BenchmarkTakeover` has real link models. Its p50 of the peak picture age, with 8 seeds:

| sites apart | hit | two members, with the read | promise at the suspicion | on the agent's word |
| --- | --- | --- | --- | --- |
| 20 ms | owner | 607 | 527 | 487 |
| 20 ms | replica | 515 | 312 | 312 |
| 60 ms | owner | 831 | 672 | 556 |
| 60 ms | replica | 795 | 353 | 353 |

## Where the time goes

`site-loss` hangs the site that has etcd's leader, with 2,000 cameras on 9 nodes and sites 20 ms apart. These are three alternating runs each of commits 4d931238
and 44b4409f, on a quiet machine of 32 cores, with `--profile`. The second commit also has release by either member, fan-out from members and the second connections.
All nodes shared one ext4 disk, which was saturated in every run. Figures are ms from the fault, for the cameras whose owner was hit.

| phase | limit | through etcd: half | by promise: half | 90% | last |
| --- | --- | --- | --- | --- | --- |
| new session, watched | 170 | 1,647-2,001 | 196-223 | 228-250 | 289-383 |
| first newer picture | 235 | 1,790-2,173 | 352-380 | 507-555 | 936-1,015 |
| peak picture age | 350 | 1,864-2,415 | 427-477 | | 1,387-1,452 |
| new session, unwatched | 170 | 3,444-3,746 | 754-777 | 842-867 | 1,051-1,222 |
| first newer durable ack | | 7,012-9,415 | 3,243-5,998 | 3,299-7,983 | 4,218-8,294 |

The limit is 150 ms for the agent to miss its acks, 20 for the promise and 65 to resend. A picture is 115 ms old before the fault. The median is thus within 1.2-1.4 times
the limit. What remains is between the session and the picture, about 155 ms against 65. The agent resends 200 ms of video then, and we infer that its links set that time: at the tenth of the bitrate
of `region`, it is 80-115 ms.

The last tenth of the watched sessions were within twice their links' limit in 11 of 18, 17 of 18 and 16 of 17 cases. The last tenth of the pictures are spread over all nodes,
and the profile attributes a quarter to a third of them to their links. Unwatched cameras wait for the suspicion, and their agents have no port at the replica. The acks wait for the disk.

In the seconds after the fault a surviving node used 0.86-1.25 cores, against 0.53-0.58 before. Its threads waited 0.4-0.8 s a second for a core, and 1.9-3.2 s for the disk. No step of a
takeover waits for a disk. `BenchmarkCoordinator` needs 11 ms for the tick in which one node of 60, with 100,000 cameras, learns of a site's loss.

| whole run | through etcd | by promise |
| --- | --- | --- |
| on time | 96.7-98.9% | 99.997-99.999% |
| peak picture age of all feeds, p99 | 2,306-2,691 | 896-1,029 |
| frozen | 4.5-5.9% | 0.7-1.2% |
| cores | 5.8-6.3 | 6.0-7.5 |
| bytes between sites, over those recorded | 1.55-1.93 | 1.66-2.19 |

`region` has no delay between its sites, and its hung site has no leader, which is the best case for etcd. With seeds 7101 and 7102, commit 96000122 and `--profile`:

| | through etcd | by promise |
| --- | --- | --- |
| new session, watched, half / 90% | 396-414 / 464-479 | 195-198 / 255-265 |
| peak picture age where the owner was hit, p50 | 598-616 | 409-447 |
| peak picture age of all feeds, p99 | 762-805 | 560-624 |
| epoch changes | 6,635-6,656 | 3,949-4,050 |
| cores | 7.2-7.5 | 8.2-8.4 |

A third pair of runs, with seed 43, had a disturbed host: 1,109 against 412 ms where the owner was hit, and 9.8 against 9.6 cores.

[The final figures](../docs/performance.md#sites-and-failover) are on tmpfs. `region` misses its limit of 8 cores by 7-9% on a quiet host. Side by side on one machine, a steady node used 184
millicores against 162, spread over the shards, fan-out, the viewers' connections and the mesh at 2-4 each. The p99 of the peak age is at its limit of 1,000 ms in `site-loss` and `far-sites`,
and above it in one seed of three. The last new sessions come within 400 ms in `site-loss`, so that tail lies after the takeover.

## What gets worse

Nine nodes in three sites 20 ms apart, cameras of 400 kbit/s that are all watched, three seeds each, alternating with commit 4d931238 on a busy machine. Runs during which another
job starved both builds were repeated. Two nodes of different sites hang at once, or one does, 100 ms before a revocation of 120 keys.

| case | through etcd | by promise |
| --- | --- | --- |
| two nodes hang: cameras unsealed, of 360 | 13-14 | 32-41 |
| on time | 99.60-99.82% | 99.16-99.27% |
| peak picture age, p50 / p99 | 451-460 / 1,801-2,062 | 322-325 / 1,747-2,013 |
| revocation with all nodes up, ms | 526-646 | 591-740 |
| with one node hung | 769-1,004 | 334-865 |
| with two hung: cameras pending until one returns, of 160 | 6-7 | 18-19 |

Three members have three pairs that can be lost, so two failures hit three times as many cameras. Those are dark for 1.2-2.3 s and then wait for a keyframe, because the old members
may have shown frames that the survivor lacks. All other cameras recover sooner. One failure is far more frequent than two at once, so the standby wins overall.

Counting the seal timeout from the start of the silence, and not from the suspicion, moved those cameras' new sessions from 1.38-1.54 s to 1.11-1.34 s after the fault. In several runs
the cameras that one particular node owned needed 2.1 s. Their commit came 340 ms late in the one run that we traced, and we did not find the cause.

## Epochs

A commit uses nine epochs of 2^22. A takeover uses one, and the reservation is renewed after six, so 1.5 in all. Six epochs would cost 2 for a takeover,
and twelve 1.33 for a takeover but 12 for every commit. Stalls must therefore be answered by promises: a member is replaced only after 2 s.

| stalling hosts | epochs for one camera | lifetime at that rate |
| --- | --- | --- |
| Simulated for 5 minutes, pauses of 30-600 ms for a quarter of the time, watched: 1 of 3, or 6 of 9 | 1-29 | over 1.3 years |
| The same on all hosts | 130-195 | 75-110 days |
| `noisy-hosts` at scale 0.4, 30 s, including the moves away from the stalling hosts | 4.2 on average, 27 at most | not a sustained rate |

So the epochs do not last for years for a camera that is watched without a break while every host stalls. Damping its takeovers would trade its picture for that, and
we kept the picture.

A restore's margin is now 1,024 reservations. Its rate stays at one epoch for each 10 s of the backup's age. One reservation for each 10 s would have used half of all
epochs for a backup of 30 days, and an agent that has seen a higher epoch raises it anyway.

## Wrong guesses

- **A closed connection justifies an immediate replacement.** In the simulation every stall then cost a commit: 1,835 changes in 40 s for 100 unwatched cameras, where
  the damping had allowed none. Two members serve meanwhile, so nothing is gained by hurry.
- **The read-ahead can simply go.** Clusters of two domains still take over by a commit, and became 50 ms slower. Since nothing is sealed before the commit, a watched
  camera now omits the read. Other changes keep it, because it keeps a plan that was made during a partition from being committed when the partition heals.
- **A lone survivor that reaches etcd is on the right side.** A site that lost only its mesh took cameras from the two members that served them. With pairs, the
  majority had always committed first. With a standby it commits after 2-30 s, and won only by 100 ms, until the seal timeout got shorter. A node that misses most
  voters on the mesh now never gives up on seals, which also replaced a timer that followed etcd's responses.
- **`Epoch++` is harmless in an edit.** With a standby it lands inside the old reservation. The simulation found that in new code in 11% of its seeds.
