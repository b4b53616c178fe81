The testers' reports on 997b6b5. H4 and J7 are fixed. The scripts that they name are not in this repository.

# Finds of `connectors` (commit 997b6b5, unchanged binary)

Run `[CONTROL=1] [MODE=...] python3 -B SCRIPT BINARY`. Exit status: 1 bug, 0 pass, 2 harness error. `harness.py` and `network_harness.py` are unchanged
copies from `vehicle` and `clients`. The RTSP cameras are mocks (`rtsp_fixture.py`); no real camera was used. Each find showed in 2 of 2 runs of its final trigger unless stated, and its control passed once. H14 ranks first. Causes are read, not
confirmed by a patch. Paths are under `internal/`; gortsplib is v5.6.4. No script has run on a fixed build.

## H1. Multicast that arrives on two interfaces gives no usable video (P116, P117). Plain use
- Trigger: `udp://239.1.2.3:PORT`, and two of the host's interfaces are on the camera's LAN, such as Ethernet and Wi-Fi, with loose reverse path filtering. Nothing is lost.
- Got: 1 of 100 pictures is exported; the others are absent or damaged. The camera is `live`, with no source error. Expected: all. Control: one interface.
- Cause: `agent/source/udp.go` `joinGroup` joins on every allowed interface, so each datagram arrives twice. `rtpSequence.detectLoss` (`rtp_video.go:27`) and the continuity counter take a duplicate for a loss.
- Fix: read only the interface that gave the first video (IP_PKTINFO), and drop repeated RTP sequence numbers.
- `[MODE=plain] udp_duplicate_datagrams.py`

## H2. After a suspension, buffered UDP video is dated up to 54 s wrong, as measured (P111, P39)
- Trigger: the agent is stopped for 70 s (SIGSTOP) while its `udp://` encoder goes on.
- Got: 272 to 545 frames are wrong by up to 41 to 54 s, with an uncertainty of 15.3 s and no estimated mark. 41 to 55 s of stored video is `never_captured`.
  `PAUSE_S=40`: a false `never_captured` of 5 s (1 run). Expected: true or estimated times. Control: 3 s.
- Cause: on resuming, the watchdog (`agent/source/stream.go`) starts a new input, but the socket keeps its old datagrams (`udp.go`). `timeline.go:100` dates their first 15 s up to now
  and the rest as live; `scheduling_delay.go` caps the allowance at 15 s. V2 and V3 are in the drift correction instead. The amount depends on `net.core.rmem_max`.
- Fix: date datagrams by SO_TIMESTAMP.
- `suspended_agent_misdates.py` (95 s)

## H3. A multicast source stays dead after its adapter has returned 20 times (P113)
- Trigger: the camera's interface is removed and added 20 times, as a USB adapter is at each power cycle.
- Got: 0 frames in the next 20 s, and only "no video for 5s". Expected: video within 2 s. Control: 3 times.
- Cause: the socket is never reopened, Linux keeps the memberships of removed interfaces, and `joinGroup` ignores the error at `igmp_max_memberships` (20).
- Fix: drop the memberships of absent interfaces, or reopen the socket; report the error.
- `multicast_membership_leak.py`

## H4. An accept error on the RTSP port ends the node (crash)
- Trigger: the node is out of file descriptors for 1 s while RTSP clients connect. The script lowers its limit with prlimit; the packaged unit allows 262,144, so this is rare there.
- Got: exit 1, `run rtsp.listen: ... accept4: too many open files`. Expected: it retries. Control: the same on the HTTPS port.
- Cause (the message confirms it): gortsplib `server_tcp_listener.go` ends at any accept error, and `api/rtsp/server.go` `Serve` returns it as fatal.
- Fix: retry temporary errors in the listener that gortsplib gets.
- `rtsp_accept_error_exits_node.py`

## H5. A keepalive that gets a stale Digest nonce is not repeated, and the session expires (docs/sources.md "Digest authentication works", P39). Plain use
- Trigger: the camera's nonce lifetime is shorter than its session timeout (7.5 and 15 s), a 401 does not refresh the session, and expiry stops RTP without closing TCP.
- Got: 6 s of every 20 s is not recorded and reads `never_captured`. Expected: one session. Control: the nonce does not expire.
- Cause: gortsplib `doKeepAlive` sends one request 5 s before the timeout and ignores the response. `agent/source/rtsp.go` `OnResponse` stores the new challenge and sends nothing.
- Fix: repeat after a 401, or rewrite the response's timeout so that keepalives are three times as frequent.
- `rtsp_keepalive_stale_nonce.py`

## H6. One lost packet of RTSP over UDP discards 5 s of intact video on a slow stream (P117, P39)
- Trigger: under 13 RTP packets/s (here 10, as from a low-rate source with a still scene), and one packet is lost.
- Got: "no video for 5s", a new session, and five intact GOPs are `never_captured`. Expected: damage only up to the next keyframe. Control: no loss.
- Cause: gortsplib `pkg/rtpreceiver` `reorder` holds 64 packets after a gap, with no timeout, so the watchdog fires first. By reading, faster streams freeze for 64 packets at each loss: 2 s at 250 kbit/s.
- Fix: flush the reorder buffer by time.
- `rtsp_udp_packet_loss.py`

## H7. A refused audio track stops all video if the camera also closes the connection (P116; docs/sources.md "a refused audio track is skipped")
- Trigger: the audio SETUP gets 400 and a close, as gortsplib's own server does after an error. Got: 0 frames in 16 s. Expected: about 150. Control: 400 with no close.
- Cause: `agent/source/rtsp.go` `setUpAudio` ignores the failure, PLAY fails, and each reopening requests audio again. Fix: reopen without audio.
- `MODE=audio rtsp_camera_variants.py`

## H8. RTSP multicast gives no video unless the camera's source port equals the group's port (docs/sources.md "then multicast")
- Trigger: a multicast-only camera sends from an ephemeral port. Got: 0 frames in 16 s, "RTSP: UDP timeout". Expected: about 150. Control: it sends from the group's port.
- Cause: gortsplib `doSetup` sets `readPort` to the destination port for multicast, whatever `AnyPortEnable` says. Fix: patch the library.
- `rtsp_camera_variants.py`

## Smaller

| id | promise | trigger and result | control | cause and fix | script |
| --- | --- | --- | --- | --- | --- |
| H9 | docs/rtsp.md | TEARDOWN, then SETUP and PLAY on the same connection: 200, and no packet in 10 s. Expected: video, or a close. | New connection | `api/rtsp/server.go` `playOnce` is per connection, and no handler ends the feed with its session. By reading, the audited view also goes on after TEARDOWN. Add `OnSessionClose`. | `rtsp_play_after_teardown.py` |
| H10 | P32 | An invalid request, then part of another message and silence: the socket keeps its viewer slot after 45 s. Revoking the token closes it. | No further bytes | coder/websocket `waitCloseHandshake` reads payloads with no timeout, and `api/live/reader.go` has stopped the 20 s timer. Close the socket by a timer. | `websocket_stays_open.py` |
| H11 | P124 | `--start "1 month ago"` on 31 March is 3 March, so the period lacks three days. Only the command gets that date, from a private TZ file. | 28 March | `timetext/time.go` `addMonths` uses `AddDate`. Clamp to the month's last day. | `command_checks.py` |
| H12 | P100 (weakly: it names only case and spacing) | `Unit 214` plus U+200C, U+200D, U+FE0F, U+034F, U+3164 or U+2800 is added as another camera. | U+200B is refused | `fleet/names.go` `foldName` keeps them. Remove default-ignorable and blank characters from the key. | `MODE=name command_checks.py` |
| H13 | P90 | Seven wrong `current_password` values (five 400, two 429) add no audit event. | Wrong sign-ins | `api/sessions.go` `changePassword` records only success. Record the refusal. | `MODE=password command_checks.py` |

## H14. A malformed RTSP audio track crashes the agent, and so every camera of the vehicle (crash, P109, P116; ranks first)
- Trigger: AAC with `sizelength=64` and an AU size of 2^64-1 (3 of 3). A division by zero showed 8 times with random SDPs, but its input is not isolated: `MODE=rate` passes.
- Got: `panic: slice bounds out of range`, or `integer divide by zero`; exit 2. Expected (docs/sources.md): the track is skipped. Control: valid parameters.
- Cause (confirmed by the stack traces): `agent/source/rtsp.go:214` divides by `ClockRate()`; gortsplib `rtpmpeg4audio/decoder.go:94` slices by the size, called from `rtp_audio.go:40`.
- Fix: in `newRTPAudioDecoder`, refuse a clock rate of 0 and a `sizelength` over 16.
- `[MODE=rate] rtsp_audio_crashes_agent.py`

## Passed
- `connector_matrix.py`: RTSPS output to ffmpeg and to the agent (pinned certificate) with six audio formats; P112: `--no-audio` for RTSPS and files, and gpsd statuses 1 to 9 (6 of 9 fixes kept).
- `export_split.py`: a split at 1 GiB kept all 2,350 pictures and all audio, and `verify` exited 0. `MODE=frames` (432,000 frames) was not run.
- Suspension for 40 s of a pipe source and of RTSP over TCP (no misdated frame; RTSP's missed 41 s read `never_captured`, as in V17).
- RTSP over UDP with 4% of frames damaged at 15 frames/s. 9,375 random RTSP requests did not crash a node or block its SIGTERM.

## Leads
- Seen once: ffmpeg reports `decode_pce` errors for 2.1 AAC from the RTSP output.
- Read only: a suspend of 15 s counts as CPU wait, which would keep a fresh view degraded for over 4 minutes (`agent/scheduling_delay.go`).
- Read only: a camera that answers OPTIONS with 405 or 501, or sends interleaved RTCP before PLAY, is never recorded. `14:00-15:00` is read as a time with offset -15:00.

# Finds of tester `core` (commit 997b6b5, unchanged binary)

Run `python3 -B SCRIPT BINARY` as root; `CONTROL=1` leaves the trigger out. `harness.py` is an unchanged copy from `storage`.
All causes are read, not confirmed by a patch. Paths are under `internal/`. The exit status of each run is at the end.

## G1. Held, intact footage is reported as expired (P38, P45, P50). Plain use
- Command: `held_footage_shown_expired.py`; also `MODE=replace`.
- Trigger: a hold, placed in time, also names a camera of a group with a shorter period. Or a second hold on the same range replaces the first.
- Got: the incident log says `footage_expired`, the complete position track is `incomplete: expired`, and the gap between two agent runs turns from `unknown` to `expired`. All frames still replay. Expected: the answers from before the expiry.
- Cause: `AddHold` (recording/holds.go) stores one `IntactFrom`, the maximum over all cameras, and ignores what earlier holds have kept. moment.go, positions.go and coverage.go use it.
- Fix: store intact ranges per camera, including those of earlier holds. R7's proposed fix uses `intactTimes()` and would inherit this error.

## G2. With a stalled disk, position tracks and searches are empty and look complete (P45, P40)
- Command: `positions_stalled_disk.py`; also `MODE=both`.
- Trigger: two faults. One holder is down and the other's disk stalls, or both disks stall.
- Got: status 200, no feature and no `incomplete`, for about 26 s. Expected: the fixes, `incomplete` or 503.
- Cause: `ListFixes` and `FindCameras` (store/position_index.go) skip a stalled disk with no error. `Store.Inventory` lists it until `repair_delay`, so `queryAllNodes` and `findPositionLoss` see nothing missing.
- Fix: return `HasUnreadableDisk` with position answers, and do not count such an answer as complete.

## G3. A node whose disk hangs on reads does not answer a replay (P36, P40; related to S9b and C9)
- Command: `replay_hung_read.py`.
- Trigger: one holder's reads hang (strace) and its writes stall. The other copy is healthy.
- Got: no answer within 90 s. Expected: the other copy, or a retryable error.
- Cause: `callNode` (recording/peer_call.go) runs the local seek inline, where no timeout ends a `pread`, and `callNodes` waits for it.
- Fix: run the local handler in a goroutine, and return when ctx ends.

## G4. Expired pictures stay on the disks beside held footage (P48). Plain use
- Command: `expired_bytes_remain.py`.
- Trigger: a hold keeps a 1.5 Mbit/s camera, and a 60 kbit/s camera of the same segment expires.
- Got: 63 of 201 expired pictures are whole in the segment files 75 s after their deletion. The API does not return them. Expected: none. Only frames under 4 KiB can stay whole.
- Cause: `findHoles` (store/reclaim.go) rounds each hole inward to whole blocks. Fix: punch the exact byte range, which zeroes partial blocks.

## Runs

- expired_bytes_remain.1: exit=1
- expired_bytes_remain.2: exit=1
- expired_bytes_remain.control: exit=0
- false_reset.1: exit=0
- held_footage_shown_expired.1: exit=1
- held_footage_shown_expired.2: exit=1
- held_footage_shown_expired.control: exit=0
- held_footage_shown_expired.replace1: exit=1
- positions_stalled_disk.1: exit=1
- positions_stalled_disk.2: exit=1
- positions_stalled_disk.both: exit=1
- positions_stalled_disk.control: exit=0
- refused_frames.1: exit=1
- refused_frames.2: exit=0
- reorder_budget.1: exit=0
- replay_hung_read.1: exit=1
- replay_hung_read.2: exit=1
- replay_hung_read.control: exit=0
- update_flood.1: exit=0

refused_frames.1 is no find: it also required the last picture before SIGTERM, which the script now excludes.

# Finds of tester `operations` (commit 997b6b5, unchanged binary)

Run `python3 -B SCRIPT.py BINARY VERSITYGW` as root. Exit 1 is the bug, 0 a pass, 2 a harness error. `CONTROL=1` leaves the trigger out.
`harness.py` is an unchanged copy of `repro/archive/harness.py`. `disks.py` needs loop devices. All causes are read, not confirmed by a patch.
Paths are under `internal/`. Run counts are at the end.

## J1. Old state disks beside current data disks: held footage is deleted, a revoked key works, and new acknowledged frames vanish (P2, P15, P47, P14)
- Trigger: every node's `state_directory` returns to a snapshot (the system disks, after a bad upgrade). The data directories, which have the later
  control copy, stay. No archive. This is beyond P20's "one old disk", but docs/deployment.md says: "If several disks are old and a node still has later
  changes, that node raises `quorum_lost`, deletion pauses everywhere".
- Got: no alarm. The hold is gone and 0 of 61 held frames remain. The revoked key is acknowledged. Another camera's agent exits 0 after the rollback, and 0 of its
  40 frames replay. By reading, a snapshot over 10 minutes old pauses deletion (P51), and the other effects remain.
- Cause: cluster/catch_up.go:23 compares the data directories' revision only if there is one voter. Epochs are then probably issued again, as in B1.
- Fix: treat a copy that is ahead of etcd like a mirror that is. Compare before the start's own commits raise the revision.
- Command: `state_disks_rolled_back.py` (90 s)

## J2. An erased drill changes the real cluster at its next restore, through the bucket, and footage is deleted (P75, P74, P47, P83)
- Trigger: a drill as in docs/archive.md, whose host is erased. In it a camera is moved to another group. The real cluster later has a plain `cluster restore`,
  `archive take-over` and `retention confirm`. Unlike F2, no disk of the drill returns.
- Got: the real camera moves from `investigations` (no rule) to `roads`, with that group's access. `retention confirm` asks nothing, and its next recording expires: 0 of 41 frames.
  A released hold and a deleted camera return, also after a drill that changed nothing (`MODE=read-only`). The documents mention only longer periods from drills.
- Cause: archive/head.go:133 inherits every generation, and recording/archive_policy.go:75-80 uses `mayBeDrill` only for first rules. In `MergeCameras` the later move wins.
- Fix: do not merge a generation that began while the restored state's own went on. Never let a possible drill change a camera's current group.
- Command: `[MODE=read-only] drill_policy_merged.py` (100 s)

## J3. After a restore, the bucket's policy overrides later changes on surviving disks (P74, P47)
- Trigger: a backup is restored on an empty node, and nodes with intact data directories join 10 s later. a: a camera was renamed after the backup.
  b (`MODE=retention`): a period was also lengthened twice, the second time during an outage of the store.
- Got: a: the camera has the backup's name, although both the bucket and the disks have the new one. b: 365 days become 70 s. `retention confirm` then asks, and with `--yes` 0 of 41 frames remain.
- Cause: recording/archive_policy.go:79-93 commits ordinary writes, for a camera even an unchanged value. cluster/merge.go takes them for "the change after the restore", which wins.
- Fix: give merged policy entries their origin revision, and skip a write that changes nothing.
- Command: `[MODE=retention] bucket_policy_overrides_disks.py` (50 s; 110 s). Control: the disks return before the store does.

## J4. If the lowest node cannot write to the bucket, no hold or camera reaches it and nothing expires, with no lasting alarm (P67, P48, P65)
- Trigger: node1's writes get 403, as with a read-only key. The other two nodes work. B10 differs: there every node's DELETE fails.
- Got: footage is archived, the lag is 0, and no alarm remains (`archive_stalled` shows briefly if node1 had an upload). Expired objects stay. After a recovery from the bucket,
  the hold is gone, and the archived footage of a later camera answers 404. Expected: `archive_error`, and another node does the work.
- Cause: `findArchiveMaintainer` (recording/archive_status.go:69) looks only at read errors. A failed policy write or deletion is only logged (archive_maintenance.go).
- Fix: put the errors of maintenance in the node's report, so that they raise the alarm and move the role.
- Command: `maintainer_cannot_write.py` (170 s). Control: the same fault on node3.

## J5. An intact node that returns late to rolled-back voters keeps a forked state, and deletes held footage (P50, P119; docs/deployment.md as in J1)
- Trigger: the three voters of four nodes return to a snapshot. They make more commits than were lost before node4 starts.
- Got: no alarm or pause. node4 keeps a hold that the others lack, and never gets one confirmed after the rollback. It deletes its copies of that held footage.
- Cause: cluster/divergence.go:54 and follow.go (`applyChanges`) compare only revision numbers. L4 has the same comparison with another trigger.
- Fix: keep the ID of the transaction at the mirror's revision, and compare it with etcd's before following.
- Command: `late_node_keeps_forked_state.py` (85 s)

## J6. A stalled state disk raises no alarm and keeps its vote; one crash then ends the quorum, which the status denies (P43, P72, P13)
- Trigger: `fsfreeze` of one voter's `state_directory`, with four nodes. 45 s later another voter crashes and starts again.
- Got: no alarm, `/readyz` 200, and the spare node gets no vote. After the crash all changes give 503, and nodes report `has_quorum` with no `quorum_lost`. In runs with
  cameras, one of three stayed `offline`. The restarted node answers 503 and names no node to wait for. Only the end of the stall cures it.
- Cause: nothing times the writes to the state disk, and voters/plan.go counts a member that answers probes as healthy. The stalled member keeps reporting `HasLeader`, which
  cluster/probes.go:90 takes for a quorum, and which keeps the restarted voter from resuming (voters/member_action.go:55,61, as in F13).
- Fix: time a periodic synced write. A stalled node raises `disk_fault`, reports no leader and counts as silent.
- Command: `[STALLED=1] stalled_state_disk.py` (130 s)

## J7. One flipped bit in the audit log's Pebble MANIFEST drops alerts and events from that node for good (P91, P92, P97)
- Trigger: one bit in the last record of a stopped node's `MANIFEST-*`. This is B11's behavior of Pebble in another database; A13 needs three faults.
- Got: that node lists 1 of 11 alerts, and its audit CSV has 1 of 11, with status 200 and no alarm. The intact peers do not refill it in 35 s (three relay rounds).
- Cause: Pebble takes the record for a torn write and drops its table. The newer write-ahead log still has the origin's count, and audit/replication.go and completeness.go compare only counts.
- Fix: at opening (audit/recovery.go:95), check each origin's count against its `o` keys.
- Command: `audit_manifest_bit_flip.py` (60 s)

## J8. Over a slow link to the store, a backlog never shrinks although the link is full (P65; docs/archive.md, Faults)
- Trigger: after an outage, 8 cameras have 3 MB each to upload, over 500 kB/s. No camera is recording.
- Got: 99 MB are sent in 200 s, and 0 objects are stored. `archive_stalled` is raised, so P65's letter holds. Expected: done in 50 s.
- Cause: a node sends up to 14 parts of 5 MiB at once, each with a fixed 30 s for the whole request (archive/bucket/s3.go:25,72), and retries at the same concurrency.
  By calculation, a node with 14 cameras' backlog stores nothing below 20 Mbit/s.
- Fix: time out on lack of progress, or halve the concurrency after a timeout.
- Command: `slow_link_no_progress.py` (230 s). Control: the same bytes and link, two cameras at a time.

## J9. One refused object keeps other cameras out of the archive, and fills the bucket with unlisted copies (P65, P48)
- Trigger: a reverse proxy answers 413 to bodies over 1 MiB. One camera of seven has a larger object.
- Got: in 30 s two other cameras were uploaded 27 times each, and none of those objects is in a manifest. `status` shows 4 objects, and the bucket has 58.
- Cause: `writeObjects` (archive/upload.go) discards the whole group at one error, and the group is repeated under new names at every poll, with no backoff.
- Fix: publish the objects that were stored, and back off for the camera that failed.
- Command: `refused_object_blocks_group.py` (100 s). It needs another camera in the failing one's group.

## J10. A drain leaves both copies in one failure domain, although the other has an empty node (P12, P22; docs/configuration.md, `failure_domain`)
- Trigger: building b's node is down for longer than `repair_delay`, and returns. Later a new node joins in b, and the old one is drained and removed.
- Got: both copies are in building a, with `repair_complete` and no alarm. docs/storage.md says only that repair "prefers" another domain, so this may be a limit to document.
- Cause: `findDeficit` (recording/redundancy.go) counts copies without their domains. Fix: a frame with all its copies in one domain has a deficit while another can take one.
- Command: `copies_in_one_domain.py` (60 s)

## J11. A new node never learns an offline camera's last contact (P42; docs/monitoring.md). Plain use
- Trigger: a rolling restart while the camera is offline, and then a new node.
- Got: that node has no `last_contact`, and `silent_for=24h` lists a camera that was connected a minute ago. The other nodes are right.
  In one run that replaced all three nodes in turn, no node had the last contact or the modem minutes.
- Cause: ingest/directory.go (`NewDirectory`) serves peers only this process's statuses, not the saved ones. Fix: a starting node fetches a peer's merged statuses.
- Command: `new_node_lacks_camera_status.py` (60 s)

## J12. After its modem history is replaced as corrupt, a node can go on answering 503 for modem usage (P46; docs/modems.md). Depends on timing
- Trigger: one flipped bit in the `MANIFEST-*` of a stopped node's modem history. Got: "still fetching it from the other nodes" 35 s after the start. It was not watched for longer.
- Cause (probable): modemhistory/history.go:110 sleeps 10 minutes after a sync, and reopening the database does not wake it. Fix: sync again at each reopening.
- Command: `modem_history_bit_flip.py` (45 s). Run it several times.

## Run counts
Each control passed once.

| find | showed |
| --- | --- |
| J1, J4, J5, J7, J8, J10, J11 | 2 of 2 each |
| J2 | 2 of 2; `MODE=read-only` 1 of 1 |
| J3 | a: 3 of 3; b: 2 of 2 |
| J6 | 1 of 1 for each `STALLED`, and 2 of 2 exploratory runs with cameras |
| J9 | 3 of 3 |
| J12 | 1 of 2; probably also the 3 random flips below |

## Passed
- 26 power losses of all three nodes (ext4 shutdown) at archive requests, half with the store absent at the restart. Video only; the store itself kept its power.
- 8 rounds of random link cuts on four nodes with an archive, with drains and emptied disks.
- Over 100 starts with a random flipped bit in each of the four Pebble databases: no crash, hang or wrong replay. In 3, a request or alarm had not recovered after 25 s.
- A drain with one of three nodes dead stops no camera. After a restore with the store down, local footage replays and exports.

## Leads
- Seen once each: after a restore with the store down, position queries give 503 also for local footage. After a recovery from the bucket, a camera that first
  connected after the backup is `never_connected`, although it has footage.
- Read only: a lifecycle rule is noticed up to an hour late. `node drain` polls for ever if someone cancels the drain. A flipped bit in `format.json`'s cluster ID stops a node that has other disks.
- Not tested: upgrades from earlier releases, the procedure for a lost store, multipart uploads under faults, partitions during repair with no archive.
  Only parts of minio-go were read against their source; Pebble and age were not.

