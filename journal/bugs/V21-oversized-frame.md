# An oversized frame was discarded silently

**Found.** The vehicle tester sent a frame within 104 bytes of 4 MiB, and one of 5 MiB. The agent exited 0, and in the first case the
dependent pictures were exported as intact.

**Cause.** The source and the core had different limits, and neither counted a loss.

**Fix.** Both apply 4 MiB. The spool and the transport allow 104 more bytes for an encrypted payload. The source marks the pictures after
a larger frame as damaged, and reports each discarded frame, which counts as lost. A first fix lowered the documented limit instead.

**Test.** `TestOversizedPictureIsCountedAndTheNextFollowsALoss`, `TestFrameOfTheLargestSizeIsUploadedByTheNextRun`.

**Cost and limits.** A node of 997b6b5 does not take an earlier run's frame within 104 bytes of the limit, which stays in the spool
until the node is upgraded.
