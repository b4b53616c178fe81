# A new session kept too low a base delay

**Found.** The stall tester saw all cameras of a vehicle throttled for up to 100 s after takeovers.

**Cause.** A new session borrowed its siblings' base delay through a clock origin that a late Welcome had biased. A running maximum kept the
error, and the next session borrowed it.

**Fix.** The measured origin is kept apart, the bound is computed anew at each ack, and a path lends only what it has measured. Borrowing
only from confirmed paths was tried first, and failed `TestCamerasThatStartBehindEachOthersQueueAllGetTheirLowRate`.

**Test.** `TestLateWelcomeLeavesNoErrorInABorrowedBaseDelay`.

**Cost and limits.** None.

**Reruns under overload.** The tester's case missed its limit of 25 s in 3 of 9 runs at a load average of up to 80 on 8 cores. The round trips were
right, so it is not this bug. The agent estimated 2.5-5.3 of the link's 10 Mbit/s, which left backfill little beside 3 Mbit/s of live video. The missing frames
read `not_uploaded` and were pending in the spool. Three of the four affected cameras had uploaded them 25 s later; the fourth was still uploading when its
run ended. The likely cause is an agent that lacks CPU, since backfill queues only 15 ms per wake-up. With no injected node fault, repeated pauses of the
agent of up to 25, 60 or 120 ms gave the same result in 3 of 3 runs, and every frame was uploaded after the pauses ended. Pauses of the link emulator left no
frame missing in 3 runs. The machine was overloaded in these runs too.
