# Tests that failed by chance on a busy machine

Repeated runs of `make test-cluster` on 8 busy cores failed 7 times in 8. One cause was in the product:
[a large commit caused repeated elections](bugs/large-commit-elections.md). The others were in the tests.

| Test | Cause | Fix |
| --- | --- | --- |
| `TestUDPVideoThatArrivesDuringASuspensionIsRecordedAtItsArrivalTime` | It looked for the agent's socket in `/proc/net/udp`, which describes the main thread. Another test calls `setns` on a locked thread. If that is the main thread, Go parks it, in the other namespace. This was deduced from the code. | It reads `/proc/thread-self/net/udp`. |
| `TestVehicleFileChanges` | It compared the length of a recording with a multiple of its first frame interval. The agent slews a clock correction in at 1%, and a slow first round trip makes that sum exceed half an interval for good. | It compares each interval with the clip's. |
| The import in `TestCommands` | Three nodes with the race detector need about 25 s of CPU time for it, and shared 8 cores with up to 15 other clusters. | It is `TestImportCommands`, with the same steps, and is not parallel. `make test-cluster` runs one cluster per core. |
| Tests of `internal/recording` that expect every node to answer | Meshes in one starved process suspected each other after 250 ms. | `meshtest` counts a mesh's silence only after `Stop`, `DelayHeartbeats` or `AllowSuspicion`. |

**Failed attempt.** Checking the intervals once, when no sequence was missing, failed 4 of 36 runs: the last frames before a key
rotation can arrive as backfill, and no later sequence reveals them. With the wait, 36 of 36 runs passed.

## Checks that those fixes had removed

| Test | Check |
| --- | --- |
| `TestHeartbeatsKeepArrivingAfterARestart` | 50 heartbeats must arrive in each direction. It does not bound the time between them, which depends on the machine. |
| `TestMemberStopsOnAFullStateDiskAndReturnsWithFreeSpace` | Leaked goroutines are accepted only in a run in which one is blocked in etcd's fatal hook. |
| `TestVehicleFileChanges` | Each frame's drift from the first is at most half an interval plus the uncertainties that the two frames state. |

**Failed attempt.** `meshtest` waited for one more heartbeat of each mesh when a test ended. That kept a mesh serving requests for longer
after its node's cleanup, and one run of `internal/recording` then leaked an open Pebble database. The link is deduced from the code: a
request to a stopped node may open its archive index again.

The fixture of `internal/recording` closed a node's archive while its mesh still served requests, which the race detector reported once.
Its cleanup now stops the mesh first.

## Browser tests

| Test | Cause | Fix |
| --- | --- | --- |
| "a replay does not report a gap in the stored sound…" | It read a feed's first status, which precedes its `AudioPlayer`. "Still uploading" came from the test's stub: a real reader knows no gap that early. | It waits for the text with sound, without it, and with it again. |
| "cut links mark the feed degraded…" | It expected `saved` directly before `not_uploaded`. After a stall the last frames can be low-rate ones: 2 of 20 cuts that followed a stall gave a `low_rate` range, and 0 of 50 others. | It accepts that range. Cut links are restored when a test ends. |
| "a dispatcher finds unit 214…" | It expected missing video in the default period, which holds only in the cluster's first 90 s. The next test assumed 5 minutes. | Both periods start before the recording. |
| "every display size shows whole marks…" | In the product: on a wall of 16 at 3840×2160, "degraded" together with "low quality" cut the name. The failed run did not record its marks. | On a tile of that width the label goes below the header. The test always measures that widest header. |
| "a stalled link raises a feed's delay…" | The delay from its stall could decay before its last step. | It stalls the link again, so it no longer shows that the first delay outlasts the switch. |
| "a search names the cameras whose positions await upload…" | A search does not report a backlog of the last 5 s, so in a fast run it read as complete before the upload. This was deduced from the code. | It first waits until the period is that old. |
| "a replay leaves a node that stops in the middle of a response" | It listened for the second request only after the first was aborted. A paused replay makes one, which could be over by then. This was deduced from the code. | The page records the response. |
| Tests with a mocked fleet | Playwright's routing of WebSockets throws in the page if the mock sends just after the page has closed the socket. | The mock replaces the socket inside the page. |
| Found by reading | Keys were pressed before the console had bound them, `page.url()` was read directly after `history.replaceState`, an address was typed before the map's settings had loaded, and a repeated click discarded each slow answer. | Each waits for its condition, or reads the document itself. |

## Failures that remain on a starved machine

`TestDamagedCopiesCompleteEachOther` allows 30 s for a repair whose merge retries double their interval. It now prepares both disks
first and searches only a complete log, which cut its CPU time with the race detector from 8 s to 6 s. With a sixth of a core it still
failed 4 of 8 runs. Its timeout and its 2,000 events are unchanged.

`TestMinorityOfTwoNodes` failed once at a load average of 150, and the message was not kept. Its majority has no spare node, so 250 ms
of silence marks an answer as without a quorum, and a client takes a marked answer if the last node needs more than 1 s. An attempt to
reproduce it at that load failed earlier, because the five nodes never became ready.
