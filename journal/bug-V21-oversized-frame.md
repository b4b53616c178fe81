# An oversized frame was discarded silently

**Found.** The vehicle tester sent a frame within 104 bytes of 4 MiB, and one of 5 MiB. The agent exited 0, and in the first case the
dependent pictures were exported as intact.

**Cause.** The source and the core had different limits, and neither counted a loss.

**Fix.** The source applies the spool's limit, marks the following pictures as damaged and reports each discarded frame, which counts as
lost.

**Test.** `TestOversizedPictureIsCountedAndTheNextFollowsALoss`.

**Cost and limits.** The documented limit is now the true one, 4 MiB less the encryption's overhead.
