# AAC with too low a declared rate was exported in several files

**Found.** The reports tester sent AAC at 16 kHz whose configuration says 8 kHz. Eight seconds exported as four files, and only the
agent's log warned.

**Cause.** Each packet lasted twice its interval, and the export shortened it by at most a sixteenth, so the track overran and was
restarted.

**Fix.** A compressed packet is shortened to its capture interval.

**Test.** `TestAACThatDeclaresHalfItsSampleRateIsExportedInOneFile`.

**Cost and limits.** The warning is still only in the agent's log: a source error makes the cluster show the camera as without video,
and the status has no field for a warning. The configuration is not corrected, since it may be the one that the encoder used.
`TestKnownIssueWrongAACSampleRateIsNotReportedToTheCluster` shows the missing report.
