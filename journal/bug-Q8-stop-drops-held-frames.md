# A stop discarded the frames that a source held

**Found.** The clients tester sent SIGTERM 2 s after writing 28 MB to a pipe. 625 of 900 frames were lost.

**Cause.** The source emitted them at once, which overflowed the spool's queue of 8 MiB.

**Fix.** A source that stops waits for room in the queue.

**Test.** `TestFramesThatASourceHoldsAreSpooledAtAStop`.

**Cost and limits.** With a failed disk, a stop takes up to 3 s longer.
