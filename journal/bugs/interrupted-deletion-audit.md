# An interrupted camera deletion could have only one of its two audit events

- **Found by** the record tester, by reading.
- **Symptom:** After a crash, a recovered `camera.revoke` could hide the `camera.delete` of the same request.
- **Cause:** Any event of the request for that camera counted as recorded.
- **Fix:** A recovered event counts only for its own action.
- **Test:** `TestEachCommitOfAnInterruptedDeletionIsAuditedOnce`.
- **Cost and limits:** None.
