# The clients' record, with sites and the new features

The manual has gained 46 promises since the last check of what clients send and get back. A model that had written none of the code listed them from the README and `docs/`,
extended the recorder of that check, and traced what it found. It then wrote most of the fixes, so those have had no independent check but the repeated runs.

## Method

The recorder runs real nodes, agents and gateways, each in a network namespace, with each disk in memory. It writes every request, answer, frame and fault to a history, and a separate
checker judges that. Both use only the public client package and are not in this repository. A run has 2 minutes of faults, and about a million assertions.

| load | faults |
| --- | --- |
| 10 cameras on 5 agents and 3 that push RTMP to 2 gateways, all with tagged frames; viewers, guests and alert streams; about 30 API clients that also change holds, periods, keys, upload policies and agents' settings; a webhook receiver | Crashes, pauses, partitions and old, empty or full disks of nodes; the same for sites, subclusters and index nodes; stalls of all nodes; drains; restores, drills, clones and rollbacks; crashes and outages of agents and gateways; a failing receiver |

It injects no power loss, link delay or clock step. The machine was shared, with a load of 30 to 570 on 32 cores. Checks that need a healthy cluster skip the seconds in which the recorder itself stalls, so they ran far less often than the others.

## Can the checks fail?

- A build with 13 defects, such as a link that ignores its revocation and a request that completes at once, failed the check of each.
- Each of the 43 new checks failed on a history in which records had been falsified for it.
- The second test found a defect of the recorder. It wrote a request's ID as a float, so the first 36 runs with uploads never saw a footage request complete. The checker now rejects an unexpected status 400.

An earlier adaptation for restores had widened two checks. One is kept: a frame's capture time may be that of its timestamp when the recorder wrote it late. The other excused refused sessions after a merge, which the manual does not
mention. It was removed, and none of 22 histories with restores needed it. Excuses that applied whenever a node was unreachable were narrowed to the cases that the manual names, such as an answer that is marked as lacking a quorum.

## Findings

81 runs preceded the final ones. None lost an acknowledged frame. Some lacked frames that a stalled agent had not read before it was killed, or that were still on a camera because the recorder's last approval or policy change had timed out. These wrong answers are fixed, each with a test that failed before:

| wrong answer | cause |
| --- | --- |
| Spooled frames read `lost` after all nodes had stalled. | [A status was dated when it was read.](bugs/late-status-shows-lost.md) With all nodes paused from outside, the earlier build also showed it in the [independent check](independent-check.md). |
| A signed export called released footage `lost`. | [Its node lacked the release.](bugs/lagging-policy-shows-lost.md) |
| Expired footage read `lost` for good. | [A hold raced a shorter period.](bugs/hold-beside-a-shorter-period.md) |
| A reload's gap read `lost`. | [A pipe's silence was taken for a loss.](bugs/reload-to-a-pipe-shows-lost.md) |
| Pictures read `saved` or `never_captured` while they were on the camera or gone. | [Positions overtake pictures, and a loss report can come last.](bugs/position-before-awaited-pictures.md) |
| A gateway camera read `never_captured` while its encoder pushed to another gateway. | The first gateway's reports counted as proof after its push had ended. |
| A guest missed the rest of a GOP at each failover, with no reported gap. | The link's filter waited for a keyframe on every subscription. It now resumes after the guest's sequences. |
| A cut-off node refused a new link with 401, which the page takes as final. | It now answers 503 for a link that it does not know. |
| Both copies of 2 s of video were in one site, just after that site had returned. | A node took over cameras whose members it reached 120 ms later than its neighbor did. It now waits 2 s. |
| A webhook got an acknowledgement before its alert. | Two nodes had dated the alert 23 ms apart. |

These remain, with rows and tests in the [known issues](../docs/known-issues.md):

| finding | why it is not fixed |
| --- | --- |
| An export omits the rest of a GOP as `undecodable` if another gateway's frames lie between its parts, or if an incarnation begins after an irregular interval. It is the most frequent finding, and the frames replay. | The export would have to read out of sequence order, and the second case has no proof that no picture is missing. |
| After a source stalls, a few frames are dated up to the stall early or late. Their age was then understated, by up to 0.35 s for sound and, at a load of 400, by 0.4 s and more for a few pictures. | Arrival times cannot tell that pause from a step of the timestamps. |
| Up to 2 s of expired pictures beside a hold read `saved`, if a position had overtaken them. | A span that is cut assumes that times rise with sequences. |
| Footage that is deleted during the commit of its hold, which took 8 s in one run, reads `lost`. So did 1.2 s whose hold was added by a node that had just restarted and did not know of the deletion, after the period had been removed. | The hold would need a second commit to correct its record. |
| Streaming cameras read `offline` for about a second after several nodes were unreachable. | It is only a status, and corrects itself. |

The three findings that earlier runs of restores had left untraced have likely causes, though their histories are gone. Epochs change in a steady cluster when it balances its load after a restore, and the runs now record the reason of each change.
The understated age was that of sound after a stall. The withdrawn credential did not recur, except on nodes that were cut off or stalled, which is a known issue.

Not traced, each seen in one to six runs on the busy machine: an on-demand camera uploaded up to 3 s that nobody had asked for; unwatched cameras were rate-limited for a second with no shortage; a sign-in or an alert took over 8 s;
gaps read `unavailable` with one node down after a crash loop. Once a viewer got an 8 s old keyframe when a camera changed its gateway, which no promise excludes.

Wrong guesses: ending every span at its last picture, which the bug note describes; and overloading the independent check by giving it one core, on which its clusters did not start. Pausing its nodes from outside instead made its final replays time out,
which it reports as lost frames and as false `saved` ranges. The earlier failures of that check on an overloaded host may have been of this kind too.

## The final code

The recorder ran every profile on f1a4583b. Three clusters did not start on the overloaded machine. Those three and four more runs used 94cdd4e2, whose only other code is that of agents' upgrades.

| | result |
| --- | --- |
| Runs | 19, with 115,634 requests, 512,625 live frames, 106 node faults and 24 million assertions. The recorder stalled 2,777 times for over 0.1 s. |
| Acknowledged frames lost; frames out of order, corrupt, or of a stale epoch or revoked key; unreported gaps; pictures wrongly marked live; leaks through a share link; undelivered alerts | None. |
| Runs with no violation at all | 1. Five more had only the known issues of exports, capture times, statuses, idempotency keys and cut-off nodes. |
| **A confirmed hold was lost** | Once. The host stalled, and its node replied after the 2 s timeout without its copy of the control state. Two seconds later all state directories were erased, and a backup was restored. The wait shared its timeout with the audit log, and asked the voters first. It now has its own, and syncs what the node already has before it asks them. That cause is read from the code; the run was not repeated. |
| Expired footage read `lost` | In 2 runs, by the two known races of a hold. |
| Expired pictures beside a hold were in no gap | In 2 runs, which fits the known issue of overtaking positions. |
| Timeouts, epoch changes, rate limits, unasked uploads of up to 3 s, and gap states beside stalls or misdated sound | In 13 runs, of which some are above. They were not traced one by one. One was the recorder's own: it misread the answer to a repeated removal. A gateway that was revoked and added again around a backup needed a new enrolment, as the restore had listed. |

The profile of restores therefore does not pass cleanly, with drills, clones and rollbacks or without. Apart from that hold, none of the 31 runs with restores undid a hold, a revocation or a disabled account.

The [independent check](independent-check.md) ran with `-sites -scale 0.25` on f1a4583b:

| seeds | machine | passed | failures |
| --- | --- | --- | --- |
| 461001-461030, stopped after 6 | A load of 300, at which nodes took up to 100 s to start | 2 | Three had replays that failed or read `unavailable`, and one a console without an alert stream. |
| 462001-462015 | At a raised priority | 15 | |
| 462016-462030 | A load of 30 to 280 | 14 | In 462029 replays and a timeline read `unavailable` while one node took 37 s to start and another 27 s to stop and return. |

No final replay of these runs lacked an acknowledged frame.

## Once more, on a quiet machine

After the last fix, that of the lost hold, the recorder ran the same 15 profiles and seeds on d5a8cf6c, at a load under 10. No acknowledged frame or hold was lost, and no gap had a wrong state.
Two runs had no violation: `stalls`, and that of clones, drills and rollbacks. The others had these, so they are not the host's doing:

| violation | runs |
| --- | --- |
| A streaming camera is listed as `offline`, while several nodes are unreachable or in an answer that is marked incomplete. | 8 or more |
| An export omits the rest of a GOP after a change of gateway, a known issue. | 7 |
| The known issues of idempotency keys and of cut-off nodes. | 3 of each |
| An on-demand camera uploads frames that nobody asked for, 0.5 and 1.2 s of them in the examples. Not traced. | 3 |
| During a partition, alert streams lack an alert 3 s after its confirmation. Not traced. | 1 |
| Epochs change with no fault, mostly by balancing. | 1 |
| With no fault, the wait for the backfill ends after 60 s. Not traced. | 1 |
| An isolated node loses its disk, and with it confirmed events. The profile `known` causes that on purpose. | 1 |

## The promises

### Sites and subclusters

| promise | page | checked by |
| --- | --- | --- |
| The two copies of a frame are in two sites while two are reachable and writable. | [guarantees](../docs/guarantees.md) | recorder |
| The loss of one of three sites causes no live gap, hides no footage, and needs no quorum for takeovers. Two sites restart beside a dark third. | [guarantees](../docs/guarantees.md), [deployment](../docs/deployment.md), [storage](../docs/storage.md) | recorder |
| A subcluster has at most 12 nodes. A camera's members are in one, and a camera leaves one that is dead or full with no gap in its recording. | [subclusters](../docs/subclusters.md), [placement](../docs/placement.md) | recorder |
| `drain --domain` returns only when the site holds no last copy. | [deployment](../docs/deployment.md) | recorder |
| Three index nodes exist. Alerts and searches go on through the loss of any site or two of them, and a node without one marks its answers. | [index-nodes](../docs/index-nodes.md) | recorder |
| One cut link moves no camera. Watched cameras and viewers leave a stalling node, and viewers move with no gap. | [takeover](../docs/takeover.md), [placement](../docs/placement.md) | recorder, for gaps only |

### Upload on demand

| promise | page | checked by |
| --- | --- | --- |
| An on-demand camera uploads no video without a viewer, an alert, a request or a hold. Its policy survives restarts and outages. | [upload](../docs/upload.md) | recorder |
| It is live soon after a viewer joins, and a watched period is recorded with no gap. | [agent](../docs/agent.md) | recorder |
| A footage request survives failovers and restarts, and completes once the camera is connected. | [upload](../docs/upload.md) | recorder |
| `complete` means that the camera has nothing of the period left. | [upload](../docs/upload.md) | recorder |
| A hold uploads its period. | [upload](../docs/upload.md) | recorder |
| A backlog uploads whatever the policy once the spool is half full or failing, or the footage is older than `upload_within`. Budgets never stop watching, alerts or requests. | [upload](../docs/upload.md), [agent](../docs/agent.md) | only its own tests |
| A position search finds a deferring camera, with a fix for each 10 m or 10 s. | [storage](../docs/storage.md) | recorder |

### Share links

| promise | page | checked by |
| --- | --- | --- |
| A guest gets only the link's cameras: live video from a keyframe after its creation, and no picture outside its period. | [sharing](../docs/sharing.md) | recorder |
| A guest gets no position, event, speech or name, and sound only if the link has it. | [sharing](../docs/sharing.md) | recorder, except names and speech |
| A link never shows more than its creator may see now. | [sharing](../docs/sharing.md) | recorder |
| Streams end within 200 ms of a link's expiry or revocation. A valid link is never refused for good. | [sharing](../docs/sharing.md) | recorder |
| A node without a quorum serves no link, and ends its streams within a second. | [sharing](../docs/sharing.md) | recorder |
| A restore ends all links. | [sharing](../docs/sharing.md), [restore](../docs/restore.md) | recorder |
| A link opens only its four routes, and only with its passcode. Links and guests are audited. Only listed origins may embed a link or call the API. | [sharing](../docs/sharing.md) | recorder, except origins |

### Gateways

| promise | page | checked by |
| --- | --- | --- |
| The four guarantees hold from a gateway on, through its restart and its loss of the cluster. | [gateway](../docs/gateway.md) | recorder, for RTMP |
| Any gateway accepts any push with no approval, and a new connection replaces the earlier one. | [gateway](../docs/gateway.md) | recorder, for RTMP |
| After `camera revoke` no node accepts the camera's frames from any gateway, and what was captured meanwhile is withheld until approved. | [gateway](../docs/gateway.md) | recorder |
| After `gateway revoke` no node accepts that gateway. Enrolled again, it uploads its old spools. | [gateway](../docs/gateway.md) | recorder |
| A gateway pulls only from `pull_networks`, others take over its pulls after 3.5 s, and a stop leaves no gap. Unauthenticated clients have bounded memory. | [gateway](../docs/gateway.md) | only its own tests |

### Webhooks

| promise | page | checked by |
| --- | --- | --- |
| Every message is signed. | [webhooks](../docs/webhooks.md) | recorder |
| Every alert and acknowledgement is delivered, through the loss of nodes or a site and a restart of all. A repeat has the same `webhook-id`. | [webhooks](../docs/webhooks.md) | recorder |
| The messages of one alert are sent in order. | [webhooks](../docs/webhooks.md) | recorder |
| A deleted webhook gets nothing more. Nodes follow no redirect. Alarms and offline cameras are reported. | [webhooks](../docs/webhooks.md) | only its own tests |

### Restores

| promise | page | checked by |
| --- | --- | --- |
| A cluster in quarantine stores and acknowledges no frame, deletes nothing, releases no hold, and is followed by no node. | [restore](../docs/restore.md) | recorder |
| A restore applies later holds, revocations, rotations, disabled accounts, removed rights, new cameras and longer periods. It lists other later changes, and does not apply them. | [restore](../docs/restore.md) | recorder |
| From a drill only holds and revocations are merged. | [restore](../docs/restore.md) | recorder |
| A clone or a rollback pauses deletion on both sides, and an object is deleted only after `deletion_delay`. | [restore](../docs/restore.md) | recorder |

### Other features

| promise | page | checked by |
| --- | --- | --- |
| A caller's link binds to one phone, opens no device before consent, and ends at its expiry. | [callers](../docs/callers.md) | only its own tests |
| WHIP's age of a picture is a bound that trusts no wall clock, and a lost packet marks the pictures after it as damaged. | [whip](../docs/whip.md) | only its own tests |
| A WHEP player is audited, counts as a viewer, and is closed within 200 ms of losing access. | [whep](../docs/whep.md) | only its own tests |
| Speech is played within a second or never, by one speaker at a time, and what was played is recorded. Alert receipts are true. | [talk](../docs/talk.md) | only its own tests |
| An agent connects wherever UDP or HTTPS passes, and a proxy that inspects TLS cannot read the video. | [networks](../docs/networks.md) | only its own tests |
| H.265 is recorded and exported unchanged, and sent only to clients that ask for it. | [h265](../docs/h265.md) | only its own tests |
| A crowd lowers feeds in a stated order, never refuses a playing one, and stops no recording. The camera view has only the caller's groups. | [crowds](../docs/crowds.md), [camera-view](../docs/camera-view.md) | only its own tests |

### Managing agents

| promise | page | checked by |
| --- | --- | --- |
| An agent's log and report have no key, password, position or alert's text. | [agent-management](../docs/agent-management.md) | recorder, for keys and alerts in logs |
| A remote rotation locks nobody out and loses no frame, whichever side crashes. It ends no revocation, and the agent connects after a restore. | [agent-management](../docs/agent-management.md) | recorder |
| A confirmed change of settings is kept, and reaches an agent that was offline. | [agent-settings](../docs/agent-settings.md) | recorder |
| An agent never returns to an earlier revision. | [agent-settings](../docs/agent-settings.md) | recorder |
| A setting that works is applied, and one that loses the connection or the video is undone. Locks hold, and no setting names a file or a program. | [agent-settings](../docs/agent-settings.md) | recorder, for settings that work |
| An agent runs only a newer release that its own key has signed, never switches while watched, and returns from a bad release with every spooled frame. | [agent-upgrades](../docs/agent-upgrades.md) | only its own tests |
