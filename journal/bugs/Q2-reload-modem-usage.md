# A reload moved a modem's bytes to another

**Found.** The clients tester reordered the modems in a reload.

**Cause.** The counters are indexed by path, and the cluster pairs them with the current names.

**Fix.** When the names change, the counters restart under a new ID.

**Test.** `TestUsageRestartsUnderANewIDWhenTheModemsAreReordered`.

**Cost and limits.** The bytes since the last report are not counted, as at a restart.
