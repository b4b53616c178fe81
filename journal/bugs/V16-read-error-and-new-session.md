# A segment that was unreadable at a handshake was not uploaded

**Found.** The vehicle tester started a session within 30 s of a transient read error.

**Cause.** The session omitted the segment, and the retry never told the sender.

**Fix.** The core requeues the sendable frames at each retry.

**Test.** `TestSegmentThatWasUnreadableAtAHandshakeIsUploadedLater`.

**Cost and limits.** None.
