# An image with one voter lost its changes if it restarted

Found by the tester of the fixes. A confirmed revocation, hold and user vanished with no alarm.

**Cause.** Only the commits of the running process counted as the fork.

**Fix.** The fork begins at the first resume marker that the cluster lacks. A data directory's copy is used if it is newer.

**Test.** `TestChangesOnAnImageOfTheOnlyVoterAreMergedAfterItsRestart`.

**Cost.** None.
