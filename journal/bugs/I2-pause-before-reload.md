# A pause that began before a reload read `lost`

**Found.** The record tester changed a source's URL after 2.5 s of silence.

**Cause.** A reload took a source as active for 3 s after its last picture, although a pause starts after 500 ms.

**Fix.** It applies the pause detector's limit to each track.

**Test.** `TestReloadInterruptsOnlyATrackThatHasNotPaused`.

**Cost.** Such a pause reads `unknown`, since [silence does not prove one](AC1-reload-during-silence.md).
