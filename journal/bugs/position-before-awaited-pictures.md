# A stored position hid the pictures that it had overtaken

**Found.** The client record had three forms. At the live edge one picture was in no gap. After a stall of the source, 0.8 s read `never_captured` while four of its pictures were on the camera.
And the deleted first picture of an incarnation read `saved`.

**Cause.** Positions share the sequences of main video and can overtake it. Consecutive sequences up to a position therefore prove nothing about the pictures after the last stored one.
The third form had another cause: the step between two incarnations counted as saved if it was short, and a span that was cut reaches to the deleted frame.

**Failed attempt.** Ending every span at its last picture made the last position of each finished recording read `unknown`, and failed a dozen tests for good reason.

**Fix.** A time that only positions cover, before a missing sequence, is neither `saved` nor `never_captured` while the camera lists it or has not reported on it. The step between incarnations is saved only if the later one has its first frame.

Two more forms followed. An agent was killed while it held six pictures of a stalled source, and its last positions made their time `never_captured`. The last 5 s of positions before a missing sequence now prove no pause.
And a gap read `never_captured` until the agent's report of it, in the event series, was stored. Consecutive sequences now prove a pause only 5 s after its end.

**Tests.** `TestPictureThatAPositionHasOvertakenIsNotUploaded`, `TestDeletedFirstPictureOfAnIncarnationIsExpired`, `TestLastPositionsOfARunProveNoPause`, `TestLossIsNoPauseUntilItsReportIsStored`, `TestPositionThatLeadsSeveralStoredPicturesProvesNoPause`. One case of `TestGapStates` expected such a position to be `saved` beside a backlog, and now expects `not_uploaded`.

**Cost.** While a camera with GPS pauses its video, the last 5 s read `not_uploaded`, as they do without GPS.
