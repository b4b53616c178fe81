# A hold that raced a shorter period reported expired footage as `lost`

**Found.** In the client record, all nodes stalled while one request shortened a period and another added a hold. 17 s of footage then read `lost` for good, and `status` counted it as unavailable.

**Cause.** A hold records which of its footage has not expired, and then commits. The shorter period was committed between the two, and a node deleted by it. The hold's record said that nothing in it could have been deleted.

**Fix.** The hold's commit requires the revision of the checkpoint, which every change of a rule and every release writes. After a conflict it computes the record again.

**Test.** `TestHoldReportsWhatAConcurrentRuleHasDeleted`.

**Limit.** Footage that expires and is deleted during the commit itself still reads `lost`.
