# A reload during a gpsd stall stored late fixes (open for a stall at the start)

**Found.** The clients tester reloaded the agent 2 s into a stall of 15 s. Ten fixes were dated up to 12 s late.

**Cause.** Each reload restarted the watcher, which forgot how fast fixes can arrive.

**Fix.** It runs on unless its address changes.

**Test.** `TestReloadRestartsThePositionWatcherOnlyForANewAddress`.

**Cost and limits.** A stall before a run's first fix has the same effect. Waiting until two fixes agree would drop each run's first
fix, and was not built. `TestKnownIssueFixesOfAStallAtTheStartAreLeftOut` shows it.
