# A stopping agent dropped random pictures, and recorded later ones as intact

**Found.** The record tester sent SIGTERM while input was being parsed. The export had P pictures without their references.

**Cause.** After the stop, the reader's `select` queued or dropped each frame at random.

**Fix.** After a stop, a pipe's reader queues every frame and any other reader none. The queue is read until it is closed.

**Test.** `TestStopEmitsTheFramesThatBlockThePipeReader`.

**Cost.** None.
