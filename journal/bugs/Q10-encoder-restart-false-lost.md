# A piped encoder's downtime was reported as lost

**Found.** The clients tester restarted an encoder whose timestamps follow the device's clock.

**Cause.** The new process's counters read as a loss.

**Fix.** On a pipe, which drops no data, a keyframe follows no loss.

**Test.** `TestKeyframeOfANewEncoderOnAPipeFollowsNoLoss`.

**Cost and limits.** None.
