# The SRT latency misdated frames, and one of 5 s prevented all recording

**Found.** The reports tester set the latency on the encoder alone. At 4 s every frame was dated 4 s late. At 5 s nothing was recorded.

**Cause.** SRT uses the larger of both sides' latencies. The agent took gosrt's delivery for the arrival, and its watchdog expired
before the first delivery.

**Fix.** The negotiated latency is subtracted from arrival times, and added to the timeout for the first picture.

**Test.** `TestVideoInTheSRTLatencyBufferIsRecordedAtItsArrivalTime`.

**Cost and limits.** The age that viewers see now includes the latency, 120 ms by default, so a high one marks the view as degraded.
