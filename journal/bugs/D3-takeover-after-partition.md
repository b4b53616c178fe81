# A minority replaced working pairs after a partition

Found by the data plane tester. Cameras of the majority had live gaps when the partition healed.

**Cause.** The control state answered before the mesh reconnected, and the timeouts had run during the partition.

**Fix.** A node replaces two unreachable members only once its mesh has reached most voters for `recoveryDelay`. The first fix counted from the end of
a control outage, which [missed a cut of the mesh alone](../takeover-by-promise.md#wrong-guesses).

**Tests.** `TestSealTimeoutStartsAgainWhenMostVotersReturn`, `TestMinorityReplacesNoMembersThatItMisses`.

**Cost.** Such a recovery can take 2 s longer.
