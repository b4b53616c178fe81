# Shutdown exceeded the shared spool limit

**Found.** The vehicle tester stopped four cameras with a full spool: 42 MB under a limit of 20 MB.

**Cause.** Each closed spool left the budget before the next wrote its queue.

**Fix.** All spools are closed before any leaves the budget.

**Test.** `TestCoresThatCloseTogetherKeepToTheirBudget`.

**Cost and limits.** The frames that do not fit are lost and reported, as for one camera.
