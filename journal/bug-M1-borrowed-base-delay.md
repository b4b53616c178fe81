# A new session kept too low a base delay

**Found.** The stall tester saw all cameras of a vehicle throttled for up to 100 s after takeovers.

**Cause.** A new session borrowed its siblings' base delay through a clock origin that a late Welcome had biased. A running maximum kept the
error, and the next session borrowed it.

**Fix.** The measured origin is kept apart, the bound is computed anew at each ack, and a path lends only what it has measured. Borrowing
only from confirmed paths was tried first, and failed `TestCamerasThatStartBehindEachOthersQueueAllGetTheirLowRate`.

**Test.** `TestLateWelcomeLeavesNoErrorInABorrowedBaseDelay`.

**Cost and limits.** None.

A later rerun on an overloaded machine failed once: one camera lacked 23 frames 25 s after the last fault, although its bitrate and
round trip were normal. The cause is not known. Two runs on an idle machine passed.
