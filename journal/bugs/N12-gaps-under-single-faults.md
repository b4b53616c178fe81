# Single node faults caused occasional live gaps

**Found.** The random promise scenarios: 4 of 36 runs. The gaps are reported, and the recording is complete. On an idle machine, 2 of 42
runs of six single faults each had gaps, both after a node's port fell to 10 Mbit/s.

**Causes and fixes.** The deterministic simulation had missed them, because its degraded node had no delay.

| cause | fix | test |
| --- | --- | --- |
| The viewers of a slow owner lag behind its replica, which kept only 300 ms before the current GOP. | For a watched camera it keeps 2 s, as the fan-out does. | `TestPromotedReplicaPublishesTheGOPAndTheRecentTailBeforeIt` |
| A degraded node went silent after the hand-over. Its late acks had lengthened the agent's timers, so the agent stayed. | It sends the Reset that a partitioned node sends. | `TestDegradedEdgeRedirectsAWatchedCamera` |
| The sender skipped frames over 1.5 s old, even if they delayed nothing. | It sends them if the next GOP stays on time. | `TestFailoverSkipsNoLateFrameIfTheNextGOPStaysOnTime` |
| A new session skipped at once, by the capacity that it had measured through the slow port. | No forecast causes a skip in a session's first 400 ms. | `TestEstimateOfASlowOwnerSkipsNoFrameAfterTheTakeover` |
| The checker dated a gap by the delivery before it. The 7 gaps of seed 880013 date from a time with two of three nodes absent. | It uses that frame's capture. | `TestSteadyGapCountExcludesFramesCapturedDuringTwoFaults` |

`TestSlowNodeCausesNoGap` delays a node by up to 800 ms. It failed for 17 of 300 seeds, for 5 after the first fix, for 3 of 600 after the
second, and for none after the third. The fourth fix lowered the cases with a gap from 77 to 4 in a sweep of 252 port rates, durations and GOP phases.
On real processes and an idle machine, with six slow ports in each run, 13 of 21 runs had gaps before the fixes (40 in all), and 1 after (4). The promise
seeds 880001 to 880024 then had none.

**Cost.** A replica holds up to twice the memory for a watched camera with 2 s GOPs, within the same budget. The third fix changed the on-time
ratios of `two-modems` and `handover` in `bondlab` by under 0.001. With the third and fourth, the p99 of `BenchmarkTakeover` for a failed owner went from 1,790 to 1,742 ms
in `weak-fixed`, and from 1,497 to 1,513 ms in `weak-adaptive`.

**What remains.** Until the hand-over, a slow port looks to the agent like weak modems, for which skipping is right. The 4 cases of the sweep
had a hand-over after 1 s or more; in the real run, two cameras skipped 0.6 s after the port slowed.
`TestKnownIssueSenderSkipsNoFrameBeforeASlowOwnerIsReplaced` shows one. Frames that a failover holds up for over 2 s are
skipped too. The promise checker therefore still prints the count and does not assert it.
