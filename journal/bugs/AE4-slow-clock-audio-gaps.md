# A slow source clock gives false audio gaps (open)

**Found.** The tester of the agent's fixes sent timestamps at 70 to 85% of real time. The manifest listed up to 7 audio gaps of 0.1 to 0.4 s.
No sound is missing.

**Cause.** The correction's step suits the pause limit of video, and not the manifest's 100 ms for audio. Each track also detects the rate
at its own time. The sound is not aligned to the video while the two disagree, and then moves in one step.

**Attempt.** A step of a fifth of the frame interval passed the test below. With the audio's own rate measurement, it still left one gap of 0.12 to
0.29 s in 7 of 12 simulated streams. It also left the video of a 4 s stream 0.8 s early, which `TestShortStreamKeepsItsRealDuration` rejects.
Aligning the tracks while they disagree was not built: it would move correct sound when only the video's clock is wrong.

Since [AE3](AE3-slowing-link-taken-for-slow-clock.md), those frames are marked as estimated. In one rerun, all 15 gaps read `unknown`, and none `never_captured`.

**Test.** `TestKnownIssueRescalingASlowClockLeavesAudioGaps`.
