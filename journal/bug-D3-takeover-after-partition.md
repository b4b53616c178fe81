# A minority replaced working pairs after a partition

Found by the data plane tester. Cameras of the majority had live gaps when the partition healed.

**Cause.** The control state answered before the mesh reconnected, and the timeouts had run during the partition.

**Fix.** A node that reaches no majority waits `recoveryDelay` after a control outage before it replaces two unreachable
members.

**Tests.** `TestFailureTimeoutStartsAgainWhenTheControlStateReturns`.

**Cost.** Such a recovery can take 2 s longer.
