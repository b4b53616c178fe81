# Cameras without OPTIONS, or with RTCP before PLAY, were never recorded

**Found.** The connectors tester read both in the source of gortsplib. Mock cameras that answer OPTIONS with 405 or 501, or send an
interleaved packet during SETUP, gave no frame.

**Cause.** gortsplib ends the session in both cases.

**Fix.** Such a response to OPTIONS is taken for success, and keepalives then use GET_PARAMETER. Interleaved frames before PLAY are
discarded.

**Test.** `TestNonconformingRTSPCameraGivesEveryPicture`.

**Cost and limits.** None.
