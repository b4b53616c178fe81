# An RTSP connection was dead after TEARDOWN

**Found.** The connectors tester sent TEARDOWN, SETUP and PLAY on one connection, and got status 200 and no packet.

**Cause.** The feed belonged to the connection and played once. Nothing ended it, or its audited view, with its session.

**Fix.** The end of the session ends the feed, which closes the connection after the response.

**Tests.** `TestTeardownEndsTheViewAndClosesTheConnection`.

**Cost and limits.** A reader needs a new connection after TEARDOWN.
