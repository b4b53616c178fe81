# `--upload-only` exited 0 with frames unread or lost

**Found.** The vehicle tester made the newest segment unreadable, zeroed half of it, or deleted a segment.

**Cause.** Pending frames were derived only from readable files, and the exit status ignored a file that could not be scanned.

**Fix.** An unscanned segment fails the run. An orderly close saves how many pending frames are stored, and the next run counts any
shortfall as lost.

**Test.** `TestFramesThatVanishAfterAnOrderlyCloseAreCountedAsLost`, `TestUploadOnlySucceedsOnlyIfTheBacklogIsSaved`.

**Cost and limits.** The state has a new optional field. After a crash, or a close by an earlier release, a missing file cannot be told from
an acknowledged one.
