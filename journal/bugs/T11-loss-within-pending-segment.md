# A recorded loss of input read `not_uploaded`

**Found.** The clients tester saw losses that were 30 to 45 s old in that state, on a connected camera that sent only positions.

**Cause.** The backlog report covers whole spool segments, and it took precedence over every loss.

**Fix.** A recorded loss between consecutive sequences takes precedence, since no frame can be pending there.

**Test.** `TestLossBetweenConsecutiveSequencesIsLostWithinThePendingTimes`.

**Cost.** None.
