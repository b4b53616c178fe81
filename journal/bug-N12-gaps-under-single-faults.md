# Single node faults cause occasional live gaps (open)

**Found.** The random promise scenarios: 4 of 36 runs, and seeds 770020 and 770024 in 2 of 5 runs each. The gaps are reported, and the
recording is complete.

**Cause.** Not established. One gap of 100 ms was seen 0.6 s after a node's port became slow, before the node counted as degraded. It ended
at a keyframe, which fits the sender's rule that skips the rest of a GOP when it predicts a late one.

**Tests.** `TestSingleFaultOfAnyDurationCausesNoGap` passes, so it does not show the bug.

**Attempts.** 720 deterministic runs of one fault on 3 to 5 nodes had no gap; their degraded node has no delay. Both seeds had no gap at
scale 0.25 at a load average under 20, and 11 each at scale 0.1 at one over 130. The simulator lagged in all four, so the checker still only
prints the count.
