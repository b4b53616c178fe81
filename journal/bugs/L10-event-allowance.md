# Earlier events used up the allowance of a full spool

**Found.** The leads tester spooled 4,500 bookmarks before video filled the spool. `agent alert` then failed.

**Cause.** All event bytes were compared with the allowance.

**Fix.** Events may exceed the limit by the allowance, whatever earlier ones take.

**Test.** `TestEarlierEventsDoNotUseUpTheAllowanceOfAFullSpool`.

**Cost and limits.** None.
