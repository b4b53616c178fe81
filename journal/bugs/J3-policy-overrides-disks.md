# The bucket's policy overrode later changes on returning disks

Found by the operations tester. A camera kept the backup's name, and 365 days became 70 s.

**Cause.** The merge from the bucket made ordinary writes, which count as changes after the restore.

**Fix.** Each write records the revision that made the change, as the merge of a disk does. An unchanged value is not written,
and a camera that is unchanged since the restore takes the bucket's newer row.

**Tests.** `TestDiskThatReturnsAfterARestoreOverridesTheOlderPolicyInTheBucket`.

**Cost.** A row under `restore/sources/` for each 16 merged entries.
