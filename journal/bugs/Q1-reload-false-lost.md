# Time without capture after a reload was reported as lost

**Found.** The clients tester disabled audio for 15 s by two reloads, and changed the source to an encoder that was off.

**Cause.** The first frame of each track of a restarted source counted as following a loss.

**Fix.** That holds only for a track that the former source was giving, and a gap under 6 s.

**Test.** `TestTimeInWhichAReloadDisabledAudioIsNotLost`.

**Cost and limits.** A source whose first keyframe takes longer reads as a pause.
