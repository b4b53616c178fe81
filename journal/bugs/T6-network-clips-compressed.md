# The second of two clips that arrive faster than real time is compressed (open)

**Found.** The clients tester published two clips of 30 s over RTMP, 7 s apart and without pacing. 19 s of the second played in 20 ms.

**Cause.** A burst is dated back from its end, and capture times must rise. No frame is lost, and all are marked as estimated.

**Attempt.** Playing the second clip in real time, as for a pipe, passed the test. But a stop 6 s after its arrival then lost 98 of its 500 frames,
and every timestamp jump of a network source would hold frames. The change was not kept.

**Other obstacles.** Overlapping times would make replays omit frames, since a read ends at the first picture past its range.
A clip that plays in real time is only in memory for its whole length. A network source cannot be made to wait,
so live video behind it would be dropped or compressed instead.

**Test.** `TestKnownIssueSecondClipOfANetworkSourceKeepsItsIntervals`.
