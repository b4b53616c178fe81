# C18: sound after a change of format was in a second track

**Found by** the clients tester.

**How it showed.** After an agent restart with another sample rate, players skipped 2 s of sound.

**Cause.** The file was split only after it had got a second audio track.

**Fix.** Audio of another format waits for the next file. If the next keyframe is more than 500 ms away, the sound before it gets an audio-only file.

**Test.** `TestEachFileHasOneAudioFormat`.

**Cost.** None.
