# A source that is slower than its `source_delay` is marked live (open)

**Found.** It was a documented limit.

**Cause.** A constant delay before the agent gives the same arrivals and timestamps as none. RTCP sender reports are on the camera's
own clock.

**Fix.** The part that the agent can know, SRT's latency, is now subtracted. For the rest no fix is possible. A pause under 500 ms
likewise cannot be told from a variable frame rate.

**Test.** `TestKnownIssueDelayBeforeTheAgentIsNotMeasured`.

**Second reader:** The argument holds for a source without a synchronized clock. For an RTSP camera that a setting declares synchronized,
the sender reports that the agent already reads could raise the age of its pictures.

That was not built. The installer would have to vouch for the camera's clock, as for `source_delay` now. A report's RTP timestamp
needs no synchronized clock, but shows the delay only if the camera stamps pictures at the sensor, which no field states.
