# AAC with too low a declared rate was exported in several files

**Found.** The reports tester sent AAC at 16 kHz whose configuration says 8 kHz. Eight seconds exported as four files, and only the
agent's log warned.

**Cause.** Each packet lasted twice its interval, and the export shortened it by at most a sixteenth, so the track overran and was
restarted.

**Fix.** A compressed packet is shortened to its capture interval. The status has the new field `audio_error`, since a source
error would show the camera as without video.

**Tests.** `TestAACThatDeclaresHalfItsSampleRateIsExportedInOneFile`, `TestWrongAACSampleRateIsReportedUntilItIsCorrected`,
`TestWrongAudioSampleRateIsShownByTheCluster`.

**Cost and limits.** An older node ignores the field. The configuration is not corrected, since it may be the one that the encoder used.
