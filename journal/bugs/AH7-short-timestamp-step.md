# A timestamp step of under 1 s gave corrupt pictures or a false gap

**Found.** The clients tester stepped an RTSP camera's timestamps by 0.5 and 0.8 s. An export left out intact pictures, or listed a gap.

**Cause.** Every short backward step was taken for reordering. A forward step of up to 1 s was kept, although one of 500 ms is a pause.

**Fix.** A backward step is a discontinuity if the picture has no B slice, its order count does not explain it, and no recent picture was reordered.
So is a forward step that makes a frame over 500 ms early, if it arrives within 500 ms of the previous one and follows no loss.
The export's part is in [AH1](AH1-timestamp-jump-with-b-frames.md).

**Test.** `TestShortStepOfRTPTimestampsIsRemoved`.

**Limits.** With B-frames, such a step still puts pictures out of order, since it looks like their reordering:
`TestKnownIssueShortStepOfRTPTimestampsWithBFramesIsRemoved`. A forward step of up to 500 ms is still kept, and with a long frame interval can read as a pause.
