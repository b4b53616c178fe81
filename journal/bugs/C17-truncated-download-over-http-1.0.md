# C17: a failed export looked complete over HTTP/1.0

- **Found by** the clients tester.
- **Symptom:** `curl --http1.0` exited 0 with a truncated archive.
- **Cause:** An aborted handler closes TLS in order, which ends a body without chunks.
- **Fix:** The node resets such a connection.
- **Test:** `TestRequestEdgeCases`.
- **Cost and limits:** None.
