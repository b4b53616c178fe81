# AE4: a slow source clock gives false audio gaps

- **Found by** the tester of the agent's fixes.
- **Symptom:** At 70 to 85% of real time, the manifest listed up to 7 audio gaps of 0.1 to 0.3 s.
- **Cause:** The correction's step suits the pause limit of video, and not that of audio.
- **Open:** no fix was attempted.
- **Test:** `TestKnownIssueRescalingASlowClockLeavesAudioGaps`.
