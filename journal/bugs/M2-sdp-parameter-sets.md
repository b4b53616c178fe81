# Only two parameter sets of an SDP were kept

**Found.** The reports tester gave an SPS and two PPSs in `sprop-parameter-sets`, and none in band. No recorded picture decoded.

**Cause.** gortsplib keeps the first two entries.

**Fix.** The agent parses the attribute itself. MP4 and RTMP already kept every set.

**Test.** `TestEveryParameterSetOfTheSDPIsKept`.

**Cost and limits.** None.
