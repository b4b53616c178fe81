# A request during a comparison was dropped

Found by the archive tester. A restored object stayed `lost`.

**Cause.** The end of a comparison cleared every request.

**Fix.** The head counts requests, and a comparison clears only those from before its start.

**Tests.** `TestComparisonThatIsRequestedDuringAnotherStaysDue`.

**Cost.** None.
