# A new session kept too low a base delay

**Found.** The stall tester saw all cameras of a vehicle throttled for up to 100 s after takeovers.

**Cause.** A new session borrowed its siblings' base delay through a clock origin that a late Welcome had biased. A running maximum kept the
error, and the next session borrowed it.

**Fix.** The measured origin is kept apart, the bound is computed anew at each ack, and a path lends only what it has measured. Borrowing
only from confirmed paths was tried first, and failed `TestCamerasThatStartBehindEachOthersQueueAllGetTheirLowRate`.

**Test.** `TestLateWelcomeLeavesNoErrorInABorrowedBaseDelay`.

**Cost and limits.** None.

**Reruns under overload.** The tester's case can still miss its limit of 25 s when its link emulator lacks CPU. That happened in 2 runs at a load
average of about 80, with the emulator up to 89 and 177 ms late. The round trips were right, so the cause is another: the agent measures the
emulator's pauses as a slower link, 4-5 of 10 Mbit/s, and backfill gets little beside 3 Mbit/s of live video. The 23 and 59 frames were listed as
pending and `not_uploaded`, and all replayed within another 25 s. Runs with the emulator under 40 ms late passed.
