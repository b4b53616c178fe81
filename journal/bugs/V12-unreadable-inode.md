# One unreadable inode stopped the vehicle

**Found.** The vehicle tester made `stat` of one segment fail. The agent exited at its start.

**Cause.** Opening the spool returned that error, although it tolerates read errors.

**Fix.** The segment is kept with an unknown size. Reading it then succeeds, or fails as any other read does.

**Test.** `TestUnreadableInodeCostsOnlyItsSegment`.

**Cost and limits.** Its size, usually up to 1 MiB, is outside the limit.
