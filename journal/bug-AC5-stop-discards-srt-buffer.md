# A stop discards the video in SRT's latency buffer (open)

**Found.** The tester of the source fixes sent SIGTERM with a latency of 4 s. The last 4.1 s were missing, and did not read `saved`.
The default latency loses 0.2 to 0.3 s.

**Cause.** A stop closes the connection without draining it, and only a pipe's reader queues frames after a stop.

**Options.** None was built. gosrt returns a packet only after its latency. Draining would delay each stop and reload by that time, which
the encoder can raise, while more video arrives on the open connection.

**Test.** `TestKnownIssueStopEmitsTheVideoInTheSRTLatencyBuffer`.
