# AO1: after a restore, an unused key is not shown as awaited

- **Found by** the tester of the last fixes.
- **Symptom:** A key was rotated, and a later backup was restored before the device had it. The camera read `offline` with no mark.
- **Cause:** Since AN1's fix, footage does not count as that of an earlier key after a restore.
- **Open:** no fix was tried. AN1's false mark is worse, so its fix stays.
- **Test:** `TestKnownIssueKeyThatWasRotatedBeforeTheBackupIsAwaitedAfterARestore`. It also fails without AN1's fix, for an unknown reason.
