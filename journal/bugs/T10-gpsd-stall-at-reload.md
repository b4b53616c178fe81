# A reload during a gpsd stall stored late fixes (open for a run's first fix)

**Found.** The clients tester reloaded the agent 2 s into a stall of 15 s. Ten fixes were dated up to 12 s late.

**Cause.** Each reload restarted the watcher, which forgot how fast fixes can arrive.

**Fix.** It runs on unless its address changes. Fixes that arrive within 250 ms of a run's first waited behind it, and are dropped.

**Tests.** `TestReloadRestartsThePositionWatcherOnlyForANewAddress`, `TestFixesThatWaitedBehindTheFirstAreDropped`.

**Cost and limits.** A stall before a run's first fix still dates that fix late, and any of its backlog that takes over 250 ms to arrive.
Waiting until two fixes agree would drop each run's first fix, which may be the only GPS time of an offline run. `TestKnownIssueFirstFixOfAStallAtTheStartIsDropped` shows it.
