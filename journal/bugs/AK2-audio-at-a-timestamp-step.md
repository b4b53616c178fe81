# AK2: a forward timestamp step misdates the sound before it

- **Found by** the tester of the sources' fixes.
- **Symptom:** A step of 0.5 to 3 s in MPEG-TS gives a false audio gap of 0.3 s. A player that ignores sample times then plays the sound 0.3 s late.
- **Cause:** Sound arrives after its picture, so the packets from before the step are dated by the video's mapping from after it.
- **Open:** no fix was tried.
- **Test:** `TestKnownIssueAudioBeforeARemovedTimestampStepKeepsItsCaptureTime`.
