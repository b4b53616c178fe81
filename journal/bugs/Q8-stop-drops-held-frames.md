# A stop discarded the frames that a source held

**Found.** The clients tester sent SIGTERM 2 s after writing 28 MB to a pipe. 625 of 900 frames were lost.

**Cause.** The source emitted them at once, which overflowed the spool's queue of 8 MiB.

**Fix.** A source that stops waits for room in the queue.

**Test.** `TestFramesThatASourceHoldsAreSpooledAtAStop`.

**Cost and limits.** A stop takes up to 3 s longer with a failed disk, and 30 s with a stalled one.
The test's first clip had 25 frames a second, which a loaded machine read slowly enough for that.
With the race detector it also took over 10 s to read 200 frames, so the test now runs a plain build.

**Second reader:** The test still fails if a stop does not wait for the queue. Since a stop also keeps what a paced pipe has read, its result
no longer depends on the reader's speed, and it now requires every frame.
