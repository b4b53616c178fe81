# Lost input was reported as never captured

**Found.** The vehicle tester dropped 3 s of RTP datagrams. The agent logged the loss, and the manifest said `never_captured`.

**Cause.** The pause detector saw only the step in capture times.

**Fix.** Pictures and audio packets say whether they follow a detected loss, and the core then reports a loss. A timestamp discontinuity, as
at an encoder restart, clears that. The timeline lets a reported loss override a pause that it only inferred.
A loss of up to 2 s then read `saved`, since it divides no span, so the core reports it as a pause too, which the loss overrides.

**Test.** `TestShortLossOfInputIsAlsoReportedAsAPause`,
`TestLostInputIsReportedAsALossNotAPause`, `TestOversizedPictureIsCountedAndTheNextFollowsALoss`.

**Cost and limits.** The loss's frame count is estimated from the frame rate. [T2](T2-long-input-loss.md) covers a reopened connection.
