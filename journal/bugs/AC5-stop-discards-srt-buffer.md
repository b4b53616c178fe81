# A stop discards the video in SRT's latency buffer (open)

**Found.** The tester of the source fixes sent SIGTERM with a latency of 4 s. The last 4.1 s were missing, and did not read `saved`.
The default latency loses 0.2 to 0.3 s.

**Cause.** A stop closes the connection without draining it, and only a pipe's reader queues frames after a stop.

**Attempt.** Draining before the close, and queuing those frames, passed the test. But gosrt returns a packet only after its latency,
so the test took 31 s with a latency of 30 s, which the encoder can choose. A reload would wait as long. A live encoder also refills
the buffer meanwhile, so as much video would be discarded at the close. The change was not kept. It needs a way to read gosrt's buffer early.

**Test.** `TestKnownIssueStopEmitsTheVideoInTheSRTLatencyBuffer`.
