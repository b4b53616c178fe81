# A bulk deletion timed out while other cameras were added

Found by the tester of the core's fixes. The deletion of 3,000 cameras failed after 50 s if a client added one camera each second.

**Cause.** Since [R10's fix](F9-R10-S15c-camera-deletion.md), every attempt repeated all footage lookups, and any registry change meanwhile caused another attempt.

**Fix.** A request repeats the lookups only for a camera whose ownership record has changed.

**Test.** `TestBulkDeletionFinishesWhileOtherCamerasAreAdded`.

**Cost.** None.
