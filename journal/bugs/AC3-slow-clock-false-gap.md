# A source with a slow clock got a false gap after it opened

**Found.** The tester of the source fixes sent timestamps at 0.83 and 0.9 of real time, and got 0.6 s of `never_captured`.

**Cause.** The error up to the detection of a wrong rate was removed in one step. Since [I5](I5-stall-shifts-audio.md) it is at least
350 ms, so the step could exceed the limit of a pause. Slower clocks had that gap before.

**Fix.** Each following frame absorbs at most one frame interval of the error, and at most 250 ms. Frames are marked as estimated while over 500 ms remain.
A change of the rate also keeps the mark of a loss before its frame, which it used to clear.

**Tests.** `TestRescalingASlowClockLeavesNoGap`, `TestRescalingAClockKeepsALossMark`.

**Cost and limits.** Capture times stay early for about as long again as the error. The first five frames are dated before any rate is measured.
