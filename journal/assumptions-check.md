# The code, read against what it relies on

A model that had written none of the code read it against the sources below. Library versions are those of go.mod.
The ISO and ITU standards for H.264, MPEG-TS and MP4, and the ZIP specification, were not opened: those rows rest on the
libraries' sources and on the tests with ffmpeg and Chromium.

## Mismatches that were fixed

| assumption | what the source says | effect | fix and test |
| --- | --- | --- | --- |
| Pebble returns the audit log's disk errors. | `event.go` and `db.go` call `Fatalf` for a checksum mismatch and for a failed commit. | One flipped bit, or one ENOSPC, panicked the node. Both were reproduced. | `pebblemonitor` serves both databases. Events stay queued until synced; a corrupt copy is kept aside and refilled by peers. `audit/fault_test.go` |
| go-astits assembles a picture in linear time. | `isPESComplete` copies the whole picture for each 188-byte packet. | See the table below. | The agent assembles PES packets itself. `source/mpegts_test.go` |
| An unreadable sector gives EIO. | Linux's `iomap_dio_bio_end_io` passes on the codes of `blk_errors`: ENODATA for a medium error, EILSEQ for a protection error. | With O_DIRECT the lost copy stayed in the inventory, so repair never replaced it. | Both count as lost data. `TestReadErrorDiscardsDataOnlyIfItIsAMediaError` |
| Any two timestamps can be subtracted and encoded. | A `time.Duration` holds 292 years, and RFC 3339 ends at the year 9999. | A far-future capture time passed the check for future frames and stayed in the camera's status. Past 9999 it has no JSON form, which would fail every list with that camera. | `Timestamp.Sub` saturates, and such times are refused from cameras and from requests. `ingest/session_test.go`, `media/time_test.go` |
| A reported backlog fits an int64. | CBOR carries any uint64. | A negative backlog fails the list's default filter, so a camera could hide itself. | It is limited when parsed. `ingest/session_test.go` |
| The ID token holds the groups and a usable name. | OpenID Connect Core 5.4 and 5.1, as other implementations quote them: claims may come only from UserInfo, and `preferred_username` is any string. | Users of such providers could not sign in. | A UserInfo request with a subject check, and fallback names. `TestSingleSignOn` |
| go-oidc requires `sub`. | `verify.go` copies it unchecked. | All users without one would share an account. | Refused. `TestSingleSignOn` |
| A source URL's path holds no secret. | `net/url` reads `rtsp://user:12/34@host` as a port and a path. Some cameras also take the password in the path. | The password was logged. | Only scheme and host are logged, and that URL is refused. `TestUnusableSourceGetsAnErrorThatNamesTheCause` |

Milliseconds to read one MPEG-TS picture (`BenchmarkReadMPEGTS`; one iteration before, five after; a busy, shared machine):

| picture | go-astits | own assembly |
| --- | --- | --- |
| 50 kB | 4.0 | 0.9 |
| 500 kB | 168 | 8.4 |
| 4 MB | 20,804 | 33 |

The reading also found that one camera could reserve a node's whole reorder budget by moving its live floor, that the
console counted a picture as drawn on a lost canvas context, and that no document gave the node's need for Linux 5.1
(`SO_TIMESTAMPNS_NEW`).

## Assumptions that hold

| area | source | checked |
| --- | --- | --- |
| etcd | `v3_server.go`, `txn/txn.go`, `mvcc/watchable_store.go`, `mvcc/kvstore_txn.go` | A read-only transaction with a range is linearizable. An empty range compares as revision 0. A compacted read is an error. A slow watcher loses no event, and one that is behind a compaction gets a snapshot. |
| Pebble | `open.go`, `version_set.go`, `wal/standalone_manager.go`, `vfs/syncing_file.go` | The index already hid the fatal errors. Not every corruption is marked as one. |
| Noise, AES-GCM | flynn/noise `state.go` | A failed read can modify the state, and the initiator rebuilds it. Each direction has its own key, and nonces rise. The spool's two goroutines do not share a nonce buffer. |
| WebSocket, HTTP | coder/websocket `accept.go`, `close.go`; `net/http/server.go` | Hijacking clears the server's deadlines. The read timeout does not cancel a long export. The bearer subprotocol is never echoed. |
| H.264, RTSP | mediacommon `sps.go`; gortsplib `rtph264/decoder.go`, `interleaved_frame.go` | An SPS cannot cause a large allocation (this was suspected; the counts are limited). RTP payloads may be kept. |
| MP4, ZIP | go-mp4's `avcC` encoder; `archive/zip/writer.go` | No profile makes the encoder fail. Chunk offsets and data descriptors have 64 bits where needed. |
| CBOR | `decode.go` | The default limit of 131,072 elements is above the limits of 100,000 cameras and 100,000 fixes. |
| Linux calls | the code alone | Control buffers fit both messages. A partial `sendmmsg` continues. Creates and renames that matter are followed by a directory sync. No file is synced again after a failed sync. |
| 32 bits | tests with `GOARCH=386` | `media`, `wire`, `bond`, `agent/core`, `agent/spool` and `udpsocket` pass. Nothing ran on arm. |
| Access | the handlers in `internal/api` | No route was found that returns footage, positions or accounts outside the caller's groups. |

## Open

- WebCodecs' AVC registration expects an IDR picture in a key chunk; w3c/webcodecs pull request 910 would add recovery
  points. Open GOPs and intra refresh therefore rest on Chromium's behavior, and no other browser was tried.
- A picture that is lost between the encoder and the agent leaves no gap in the sequences, so viewers see artifacts until
  the next keyframe and no gap is reported.

## Left open at first, and fixed later

| finding | fix |
| --- | --- |
| A replay or export continued after its camera left the user's groups. | Each camera lookup of a stream registers the camera for the 200 ms access check. |
| A node that was being refilled searched an incomplete audit log. | See [audit-log.md](audit-log.md). |
| The console's watchdog covered the wall up to 1 s after the main thread blocked, whatever each picture's age. | Each tile has a compositor animation that ends when its picture is 1,450 ms old. Marking in the worker was not built: the LIVE badge is outside the canvas, and a worker can block too. |
| etcd's `Fatal` ended a voter's process when it could not read or write its log. | See [N4](bugs/N4-full-state-disk.md). A failed read of its memory-mapped database still ends the process. |
| Nothing cleared etcd's space alarm. | Clearing it is not enough: our compaction starts with a put, which the alarm refuses, and the quota applies to the file's size. Each member now compacts without the put, defragments, and clears the alarm. A control state above 80% of the quota still stays read-only. |
