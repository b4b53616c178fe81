# The state could not grow on a full disk

**Found.** The vehicle tester made 30 offline runs on a full disk. Only the first 20 were reported as lost.

**Cause.** The state files had one block of 4 KiB.

**Fix.** Each start pads them to 64 KiB beyond the state.

**Test.** `TestStateOfFurtherRunsNeedsNoNewSpace`.

**Cost and limits.** 128 KiB for each camera. It holds several hundred runs; later ones on a disk that is still full are `unknown`.
