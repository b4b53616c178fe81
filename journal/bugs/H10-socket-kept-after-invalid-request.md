# A socket stayed open after an invalid request

**Found.** The connectors tester sent an invalid request and part of another message. The socket kept its viewer slot.

**Cause.** The WebSocket library's close handshake has no timeout within a message, and the session's own timer had stopped.

**Fix.** The node closes the socket 5 s after it starts the handshake.

**Tests.** `TestTruncatedMessageAfterAnInvalidRequestKeepsNoViewerSlot`.

**Cost and limits.** None.
