# Load did not even out within one failure domain

Found by the data plane tester. A restarted node owned no camera.

**Cause.** `ChooseMoves` excluded every partner of the same domain.

**Fix.** It excludes them only if another exists.

**Tests.** `TestLoadIsBalancedWithinOneFailureDomain`.

**Cost.** None.
