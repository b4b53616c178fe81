# Q4: `verify` accepted an archive with a second, hidden directory

- **Found by** the second clients tester, in the fix of [C11](C11-verify-altered-archive.md).
- **Symptom:** it exited 0, and three other programs extracted a forged report.
- **Cause:** the end record was skipped unread. Package zip locates the directory by its offset, and the others by its size.
- **Fix:** the end record, the ZIP64 record and its locator must all describe the one directory, and a locator without a record is
  refused. Data descriptors must agree with the directory too.
- **Cost:** none.
- **Test:** `TestVerifyRefusesAnArchiveThatExtractorsReadDifferently`, `TestLayoutWithZIP64EndRecordsIsAccepted`.
