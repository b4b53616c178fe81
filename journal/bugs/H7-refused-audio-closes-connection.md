# A refused audio track stopped the video if the camera also closed the connection

**Found.** The connectors tester answered the audio SETUP with 400 and a close. No frame was recorded.

**Cause.** PLAY failed, and each new session requested the audio again.

**Fix.** If PLAY fails after a refused audio track, a session without audio follows at once.

**Test.** `TestNonconformingRTSPCameraGivesEveryPicture`.

**Cost and limits.** Each reopening of such a camera takes two connections.
