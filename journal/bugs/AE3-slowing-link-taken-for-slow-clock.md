# A link that slowed just after a source opened was taken for a slow clock

**Found.** The tester of the agent's fixes let a UDP source's delay grow for 2 to 4 s. Frames were dated up to 5 s late, and not marked as estimated.

**Cause.** Three slow windows suffice to rescale the clock, and only a fast clock marked its frames.

**Fix.** A slow rate from fewer than 63 windows is unconfirmed for 25 s. In that time, frames that are dated later than their timestamps
imply are marked as estimated, and the difference counts towards their live age. The mark follows the difference and not the rate,
since the error outlasts the rate when the link recovers. No capture time changes.

The first five frames are dated before any rate is measured. They are marked if they arrive over 500 ms after their capture time and every
interval between them was slow. One stall does not meet that condition.

**Tests.** `TestFramesOfALinkThatSlowsAfterTheOpeningAreAccurateOrEstimated`, `TestFramesOfASlowClockAreAccurateOrEstimated`.

**Cost and limits.** A source whose clock is over 5% slow has estimated times for 25 s after each opening. Its view is degraded while the
difference exceeds 1.5 s, and the sender may skip to a keyframe. A delay that lasts beyond those 25 s is [N21](N21-unknown-source-delay.md).
