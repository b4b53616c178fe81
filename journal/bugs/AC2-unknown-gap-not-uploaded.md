# The gap of a failed source link read `not_uploaded`

**Found.** The tester of the source fixes dropped an RTSP link for 7 s, and queried the timeline of the connected camera.

**Cause.** Such a gap is reported as an estimated pause. The timeline ignored it, so the backlog report applied, which covers whole spool segments.

**Fix.** A reported pause between consecutive sequences with measured times is `unknown` whatever the backlog lists.

**Test.** `TestPauseThatMayBeALossIsUnknownWithinThePendingTimes`.

**Cost.** None.
