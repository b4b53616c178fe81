# K2: an alert on one disk was confirmed as being on two

- **Found by** the second record tester, in the fix of [N5](N5-event-on-one-disk.md).
- **Symptom:** a node with a failed disk and one peer answered without `Fieldcam-Single-Copy`, so no client repeated the alert.
- **Cause:** a closed database frees its queue by counting replicated events as synced.
- **Fix:** such events need two peers.
- **Cost:** with a failed disk and one peer, each alert waits for its timeout and is marked.
- **Test:** `TestFailedDiskIsNotACopy`.
