# One refused object kept its group out of the archive

Found by the operations tester. Other cameras were uploaded 27 times in 30 s, and never listed.

**Cause.** One error discarded the whole group, which was repeated at each poll.

**Fix.** Each object has its own result. One that fails twice waits for the next period, and keeps `archive_stalled` raised.

**Tests.** `TestRefusedObjectDelaysNoOtherAndIsRepeatedOncePerPeriod`.

**Cost.** The frames of a refused object are still read to their end.
