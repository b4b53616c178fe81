# AM3: a rotated camera no longer awaited its key after a restart of all nodes

- **Found by** the tester of the restore's fixes.
- **Symptom:** It read `offline` with no mark, and `reissue-keys` omitted its unused key.
- **Cause:** AI3's fix took footage as proof of an earlier contact for `offline`, but not for `awaiting_key`.
- **Fix:** Both use it.
- **Cost:** None.
- **Test:** `TestRotatedCameraAwaitsItsKeyAfterAllNodesRestart`
