# A reload during a source's silence signed captured video as `never_captured`

**Found.** The tester of the source fixes reloaded during a stalled RTSP link, during UDP loss, and twice within one GOP.

**Cause.** The fix of [I2](I2-pause-before-reload.md) took 500 ms of silence for a pause. The new source has no state that could show a loss.

**Fix.** A track's first frame after a reload may follow a loss, unless the track was disabled or its input had ended.

**Test.** `TestSilenceOfASourceThatAReloadReplacesIsNoPause`.

**Cost.** A true pause during which a reload restarts the source reads `unknown`.
