# The border of expired footage read `lost`

**Found.** The tester of the request record saw 400 ms of `lost` in a signed manifest, at 2 frames/s.

**Cause.** `expired` ended 100 ms after the last deleted frame, or at a hold. The rest of that frame interval counted as missing sequences.

**Fix.** As for lost and unreadable footage, a border that is too short for a frame belongs to the expired range.

**Test.** `TestFrameIntervalBesideExpiredFootageIsNotLost`.

**Cost.** One missing frame directly beside expired footage can read `expired`, if its loss was not recorded.
