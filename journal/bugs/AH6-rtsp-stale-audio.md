# AH6: an RTSP session started with audio that had stopped

- **Found by** the clients tester.
- **Symptom:** A reader that connected 30 s after a camera's audio was disabled got one old audio packet, and live video whose timestamps started at 28 s.
- **Cause:** A node caches each track's last keyframe for a minute, and the first frame sent sets the origin of all timestamps.
- **Fix:** Audio that is 4 s older than the cached video keyframe is not described. The suggested limit on its age would have silenced delayed sources.
- **Still open:** a camera that has just gone offline gets 200, not 503 (`TestKnownIssueFeedWithoutARecentKeyframeIsRefused`). No fix was tried.
- **Cost:** None.
- **Test:** `TestAudioThatHasStoppedIsNotDescribed`
