# A failed member on a slow disk never resumed

Found by the tester of the fixes. The quorum did not return after write errors had ended.

**Cause.** The preallocation of each second set the database's modification time, which the copy of a failed member takes for a write.

**Fix.** It runs only if the headroom is not allocated.

**Test.** `TestRepeatedPreallocationKeepsTheModificationTime`.

**Cost.** None.
