# T4: every change of a Go client failed while its first node was starting

- **Found by** the clients tester.
- **Symptom:** Ten of ten key rotations got 503 from a node that had restarted while cut off, although the others had a quorum.
- **Cause:** The client left a node after a failed change only if the answer was marked, and a starting node marks none.
- **Fix:** It also leaves the node after a 503 or a request without an answer.
- **Test:** `TestNextChangeAvoidsANodeThatFailedOne`.
- **Cost and limits:** The first change still fails, because it may have taken effect.
