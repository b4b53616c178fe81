# C9: reads hung once the response had started

- **Found by** the clients tester.
- **Symptom:** A replay or export from a paused node was still running after 150 s.
- **Cause:** The client's timeout ended with the headers, and a failed body was not retried.
- **Fix:** After 2 s without data the client requests `/livez` of that node, and cancels the response if that has no answer in 5 s. Reads
  and replays continue elsewhere. A plain idle timeout would also end healthy exports that wait for the archive.
- **Test:** `TestQueryFailsOverWhenItsNodeIsPausedDuringTheBody`, `TestDownloadFailsWhenItsNodeIsPaused`,
  `TestDownloadWaitsForANodeThatStillAnswers`.
- **Cost and limits:** Behind a load balancer another node answers the check, so the balancer's own timeout applies.

The clients tester then read that a proxy's 502 for the health check counted as an answer of the node. It now counts as none
(`TestDownloadFailsWhenItsNodeIsPausedBehindAProxy`).
