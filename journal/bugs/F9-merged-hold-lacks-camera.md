# A merged hold named a deleted camera

Found by the operator tester. Its footage could not be replayed.

**Cause.** The merge kept a deletion that was made after the restore.

**Fix.** A merge brings back, or keeps, each camera that a hold names.

**Tests.** `TestMergedHoldBringsBackItsDeletedCamera`.

**Cost.** None.
