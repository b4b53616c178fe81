# A malformed RTSP audio track crashed the agent

**Found.** The connectors tester sent AAC with `sizelength=64` and an AU size of 2^64-1, and random session descriptions. The agent
panicked, with every camera of the vehicle.

**Cause.** gortsplib converts the size to an `int` before it slices. The division by zero came from a LATM configuration with a sample
rate of 0 and no usable `rtpmap`.

**Fix.** A track with a `sizelength` over 16 or a clock rate of 0 is skipped.

**Test.** `TestNonconformingRTSPCameraGivesEveryPicture` and `FuzzDecodeRTPAudio`.

**Cost and limits.** None.
