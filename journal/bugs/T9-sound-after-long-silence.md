# Sound after a long silence was in a second audio track

**Found.** The clients tester disabled audio for 610 s while video went on. Players skipped up to 1.7 s of sound.

**Cause.** A silence of over 10 minutes started a track, and the file ended only at the next keyframe.

**Fix.** That sound waits for the next file, as at a change of format.

**Test.** `TestSoundAfterALongSilenceIsInTheFirstAudioTrack`.

**Cost and limits.** It may get an audio-only file.
