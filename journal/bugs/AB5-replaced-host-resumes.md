# A replaced host that had only hung kept its replacement out of service

Found by the tester of the core's fixes. Both ran as one node, and the replacement failed 25 of 30 readiness checks.

**Cause.** [U5's check](U5-replaced-host-returns.md) ran only when a node caught up.

**Fix.** A running node checks its row each second, and exits once another host has replaced it.

**Test.** `TestRunningNodeDetectsItsReplacement`.

**Cost.** None.
