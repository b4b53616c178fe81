# A drain trusted a bucket with an expiry rule

Found by the tester of the archive's fixes. Both holders were drained and removed, and the rule then deleted the only copy.

**Cause.** Only eviction looked at the check of the bucket.

**Fix.** `ConfirmArchived` does, which both call.

**Test.** `TestObjectInAnUnfitBucketIsNotConfirmedForADrain`.
