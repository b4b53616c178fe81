# A live pipe with a backlog was played late and marked live

**Found.** The vehicle and dataplane testers started the agent 20 to 25 s after an ffmpeg relay to a pipe. The picture stayed that old for
the whole run, marked live, with measured times.

**Cause.** A first burst over 15 s or 8 MiB was taken for a recording, for good.

**Fix.** The agent reads on to the live edge, whatever the backlog's duration, and dates back from there. It emits held frames at eight
times real time, so that they do not overflow the spool's queue. A pipe whose edge is not found within 32 MiB or 10 s is paced, but its
times are estimated and its frames carry an extra age, so no view is live. A paced pipe with no data ahead is probed again.

**Test.** `TestBacklogOfALivePipeIsDatedBack`, `TestPipeWhoseLiveEdgeIsOutOfReachIsNeitherLiveNorMeasured`.

**Cost and limits.** Up to 32 MiB per track during a burst. A recording on a pipe has estimated times, and a long one a degraded view. A
file, also on standard input, is unchanged.
