# U2: repair trusted a bucket that every node refused

- **Found by** the third operator tester.
- **Symptom:** With an expiry rule on the bucket, two disk replacements destroyed both local copies while nothing read as under-replicated.
- **Cause:** The fix of [Y5](Y5-drain-to-unfit-bucket.md) covered eviction and drains. Repair asked only whether an archive was configured and backed up.
- **Fix:** No object replaces a copy while the bucket is refused ([AD2](AD2-outage-overrules-refusal.md)). An outage of the store is no refusal.
- **Cost:** During a refusal, footage that one holder has evicted is copied again.
- **Test:** `TestRepairCopiesFootageThatIsArchivedInARefusedBucket`.
