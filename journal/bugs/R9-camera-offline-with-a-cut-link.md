# R9: one cut link made a streaming camera `offline`

- **Found by** the record tester.
- **Symptom:** The node that could not reach the owner said `offline` while the replica said `live`.
- **Cause:** Only a directly reachable owner counted as running.
- **Fix:** An owner that a peer reaches counts too, which gives `unknown`.
- **Test:** `TestOneCutLink`.
- **Cost and limits:** None.
