# Delayed fixes were dated by their arrival

**Found.** The vehicle tester stalled the connection from gpsd for 20 s. 18 fixes were stored up to 19.9 s late.

**Cause.** A position is dated by its arrival, and its own time was not checked.

**Fix.** Fixes that arrive over 1 s later than the fastest are dropped. Only differences are compared, so wrong dates do no harm.

**Test.** `TestOnlyCurrentFixesPass`, `TestWatchDropsAFixThatWaitedInTheConnection`.

**Cost and limits.** The stall has no positions. A backward step of the receiver's time costs two fixes.
