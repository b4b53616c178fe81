# G3: a node whose disk hung on reads did not answer a replay

- **Found by** the core tester.
- **Symptom:** no answer within 90 s, although the other copy was healthy.
- **Cause:** the local seek ran inline, where no timeout ends a read.
- **Fix:** that of [S9](S9-store-waits-for-stalled-disk.md): each read is abandoned once its disk is stalled.
- **Cost:** that replay starts 5 s late.
- **Test:** `TestNodeWhoseReadsHangReplaysTheOtherCopy`.
