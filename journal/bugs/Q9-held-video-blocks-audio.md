# Held pictures blocked the sound after the video had ended

**Found.** The clients tester ended a pipe's video after three late pictures. No later sound was recorded.

**Cause.** Each audio frame restarted the silence timer of both tracks.

**Fix.** Each track has its own deadline.

**Test.** `TestAudioGoesOnAfterTheVideoEndsWithHeldPictures`.

**Cost and limits.** None.
