# K5: intact footage read `lost` after read errors

- **Found by** the second record tester, in the fix of [S5](S4-S5-unreadable-segments.md).
- **Symptom:** for up to 30 s after EIO on both holders, the timeline and a signed manifest said `lost`.
- **Cause:** frames whose last read had failed counted as missing from disks that had all been searched.
- **Fix:** frames whose files a node still has are `unavailable`, and block the deletion of their camera.
- **Cost:** footage on bad sectors of both copies stays `unavailable` until it expires or the disks are replaced.
- **Test:** `TestFootageWithReadErrorsIsUnavailable`.
