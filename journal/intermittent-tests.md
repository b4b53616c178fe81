# Tests that failed by chance on a busy machine

Repeated runs of `make test-cluster` on 8 busy cores failed 7 times in 8. One cause was in the product:
[a large commit caused repeated elections](bug-large-commit-elections.md). The others were in the tests.

| Test | Cause | Fix |
| --- | --- | --- |
| `TestUDPVideoThatArrivesDuringASuspensionIsRecordedAtItsArrivalTime` | It looked for the agent's socket in `/proc/net/udp`, which describes the main thread. Another test calls `setns` on a locked thread. If that is the main thread, Go parks it, in the other namespace. This was deduced from the code. | It reads `/proc/thread-self/net/udp`. |
| `TestVehicleFileChanges` | It compared the length of a recording with a multiple of its first frame interval. The agent slews a clock correction in at 1%, and a slow first round trip makes that sum exceed half an interval for good. | It compares each interval with the clip's. |
| The import in `TestCommands` | Three nodes with the race detector need about 25 s of CPU time for it, and shared 8 cores with up to 15 other clusters. | It is `TestImportCommands`, with the same steps, and is not parallel. `make test-cluster` runs one cluster per core. |
| Tests of `internal/recording` that expect every node to answer | Meshes in one starved process suspected each other after 250 ms. | `meshtest` counts a mesh's silence only after `Stop`, `DelayHeartbeats` or `AllowSuspicion`. |

**Failed attempt.** Checking the intervals once, when no sequence was missing, failed 4 of 36 runs: the last frames before a key
rotation can arrive as backfill, and no later sequence reveals them. With the wait, 36 of 36 runs passed.

**Not changed.** At a load average of 150, `TestMinorityOfTwoNodes` and `TestDamagedCopiesCompleteEachOther` each failed once.
