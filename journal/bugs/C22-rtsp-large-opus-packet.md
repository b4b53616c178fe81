# C22: large Opus packets ended an RTSP feed

**Found by** the clients tester.

**How it showed.** With 1,920-byte Opus packets a reader got no video.

**Cause.** One Opus packet became one RTP packet above the size limit, and the write error ended the feed.

**Fix.** A packet above 1,276 bytes is split into its frames, each of which fits. A malformed one of that size is skipped.

**Test.** `TestLargeOpusPacketIsSentFrameByFrame` and `FuzzOpusPacketsFitInRTP`.

**Cost.** None.
