# With B-frames, a timestamp jump made an export drop intact pictures

**Found.** The clients tester let x264's input timestamps jump by 30 s or an hour. The export left out reference pictures, and listed no gap.

**Cause.** Presentation timestamps jump some pictures before decoding timestamps. The agent corrected only the latter, so those pictures kept the
jump as their offset. The export then took each picture that was shown before its first keyframe for a leading picture of an open GOP.

**Fix.** An offset above both 1 s and 17 frame intervals is measured again from the later picture whose decoding timestamp is near it.
A picture whose offset has jumped that far waits for that one, at most as long after its capture time. Offsets are also rescaled with a wrong clock rate.
An export finds leading pictures only in its first GOP, and none after an IDR picture.

**Tests.** `TestTimestampJumpIsRemovedFromPresentationOffsets`, `TestJumpOfRTPTimestampsIsRemovedFromPresentationOffsets`,
`TestPresentationOffsetsAreRescaledWithTheClock`, `TestPictureThatIsPresentedBeforeItsIDRPictureIsExported`, `TestPictureOfALaterGOPDoesNotLeadTheFirstKeyframe`.

**Cost and limits.** Live video waits a few frames at such a jump. A picture keeps its wrong offset if the input ends during that wait, or if it is already recorded.

**Open.** A few pictures are shown out of order while the error of a slow clock is removed: 4 of 293 at half rate.
`TestKnownIssueRescalingASlowClockKeepsThePresentationOrder` shows it. Such offsets look like ordinary reordering, so this fix would have
to delay every stream with B-frames. [AH7](AH7-short-timestamp-step.md) covers steps of under 1 s.
