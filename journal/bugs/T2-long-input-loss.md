# Input that was lost for over 5 s, or before a pipe, read `never_captured`

**Found.** The clients tester dropped 7 s of a UDP source, and 3 s before a relay that writes to a pipe.

**Cause.** Each step in capture times was either a detected loss or a pause. A reopened input had no state with which to detect one,
and a jump of a pipe's counters was taken for an encoder restart.

**Fix.** A frame can now say that neither is known. The agent then reports an estimated pause, which nodes already show as `unknown`.
That applies after a connection that failed, when pictures precede the first keyframe, and to that jump. A UDP source keeps its
counters and its clock across a silence, so its pauses and restarts still read `never_captured`.

**Tests.** `TestSilenceOfAUDPSourceIsAPauseOnlyIfNothingShowsALoss`, `TestTimeAfterAFailedConnectionIsNoPause`,
`TestCounterJumpAtAKeyframeOfAPipeIsNoPause`, `TestPauseThatMayBeALossIsReportedAsEstimated`, `TestClosedConnectionDoesNotHideMissedPictures`,
`TestUDPReaderKeepsItsCountersAcrossATimeout`. Each fails when its part of the fix is disabled.

**Cost.** An RTSP, RTMP or SRT camera that is off, or silent for over 5 s, reads `unknown`: the agent cannot tell it from a broken link.

**Open.** A true pause should read `never_captured`, as `TestKnownIssueLongPauseOfAConnectedRTSPCameraIsAPause` requires. Its proof is that the
counters continue, and they end when the agent closes the silent connection. Video can also be missed until the next connection.
A camera that answers `PLAY` and sends nothing is no proof, since blocked RTP ports look the same. Keeping silent connections
open beside their replacements would give the proof, and was not built.

In one run of the client record, a pause that began 0.3 s before a reload read `lost`: the agent still took the source for active. No fix was tried, and that case has no test.
