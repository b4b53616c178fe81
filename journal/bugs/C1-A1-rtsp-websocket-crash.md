# C1, A1: a WebSocket upgrade on the RTSP port ended the node

**Found by** the clients and access testers.

**How it showed.** An upgrade request with early data, or one whose connection was reset, gave `panic: unimplemented`. It needed no token. A large message on a successful upgrade took unbounded memory.

**Cause.** gortsplib always offers a WebSocket tunnel, and the `Close` of its hijacked connection panics.

**Fix.** A filter above TLS parses a first `GET` request with the parser that gortsplib uses, and answers 400 to any upgrade. The HTTP tunnel still works.

**Rejected or failed.** Upgrading the library: v5.8.0 has the same panic.

**Test.** `TestWebSocketUpgradeIsRefused`.

**Cost.** The WebSocket tunnel, which was never documented, is gone.
