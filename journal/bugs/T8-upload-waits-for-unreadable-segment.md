# `--upload-only` never ended with an unreadable segment

**Found.** The clients tester made every read of one older segment fail.

**Cause.** Its frames stayed pending, and the read was retried without a limit.

**Fix.** After three failures, 30 s apart, a run that has nothing else to upload exits with 1. The frames stay in the spool.

**Test.** `TestSegmentCountsAsUnreadableAfterAMinuteOfFailedReads`.

**Cost and limits.** A fault of over a minute needs another run.
