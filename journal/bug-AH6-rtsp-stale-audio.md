# AH6: an RTSP session started with audio that had stopped

- **Found by** the clients tester.
- **Symptom:** A reader that connected 30 s after a camera's audio was disabled got one old audio packet, and live video whose timestamps started at 28 s.
- **Cause:** A node caches each track's last keyframe for a minute, and the first frame sent sets the origin of all timestamps.
- **Fix:** Audio that is 4 s older than the cached video keyframe is not described. The suggested limit on its age would have silenced delayed sources. The tester also expected 503 for a camera that had just gone offline. That is unchanged: a keyframe is available, and is marked `degraded`.
- **Cost:** None.
- **Test:** `TestAudioThatHasStoppedIsNotDescribed`
