# A stop dropped the frames that a paced pipe had read ahead

**Found.** The test of Q8 failed on a slow machine, where its pipe was played in real time.

**Symptom.** A stop 1 s into a clip of 20 s recorded 67 of its 1,363 frames, and counted none as lost.

**Cause.** A stop emitted only the frames whose capture times had passed, and the reader discarded those that waited for the queue.
A file can be read again, but a pipe cannot.

**Fix.** A pipe's reader passes on all that it has parsed. The frames that are not due are dated from the stop on, 0.1 ms apart, and
the shift is added to their uncertainty.

**Rejected.** Future times would keep the intervals, but a restarted source's live frames would be compressed behind them. Dating
the frames back would make capture times fall within a track.

**Tests.** `TestStopEmitsTheFramesThatAPacedPipeHasReadAhead`, `TestStopEmitsTheFramesThatBlockThePipeReader`.

**Cost and limits.** Those frames lose their intervals, so a player passes them at once. The stop lasts until they are spooled. The
kernel's pipe buffer, and one block of 32 KiB of standard input, are not parsed.
