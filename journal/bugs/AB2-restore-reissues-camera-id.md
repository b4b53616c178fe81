# A restore issued a camera ID again

Found by the tester of the core's fixes. An upgraded cluster imported cameras after a power failure, and a restore soon afterward issued one of their IDs.

**Cause.** The first [skip](O7-restore-after-rollback.md) of an upgraded cluster goes to an absolute ID, which discarded the restore's margin.

**Fix.** A restore skips first, and then adds its margin.

**Test.** `TestRestoreIssuesNoCameraIDThatFollowedASkip`.

**Cost.** None.
