# A failed DELETE was not repeated for a day

Found by the archive tester. Expired objects stayed, with no alarm.

**Cause.** The first error canceled the batch after its tombstones were stored, and was only logged.

**Fix.** The head lists the manifests whose objects may remain, and each pass on any node goes on with them. One failure cancels
no other request, and is `archive_error`.

**Tests.** `TestFailedDeletionIsReportedAndRepeatedByTheNextPass`.

**Cost.** One more commit for each batch.
