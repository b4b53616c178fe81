# The end of each SRT connection was dropped

**Found.** The reports tester stopped an encoder with a latency of 3 s. The last 3 s were acknowledged and not recorded.

**Cause.** gosrt discards its receive buffer when the peer closes or times out, also in version 0.19.0. A caller does the same when its
socket gets "connection refused".

**Fix.** gosrt's only calls before that are to its logger. The source's logger blocks them until every received packet has been read.
Dropping the shutdown packet with a socket filter was rejected: gosrt gives no access to a caller's socket.

**Test.** `TestVideoInTheSRTLatencyBufferIsRecordedAtItsArrivalTime`.

**Cost and limits.** The next encoder is accepted only when the buffer is empty. The fix depends on two log topics of gosrt, which the
test covers for both roles. What is in the buffer when the agent itself stops is still lost.
