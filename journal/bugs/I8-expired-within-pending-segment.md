# Expired footage of the agent's current spool segment read `not_uploaded`

**Found.** The tester of the request record saw 17 s in that state, with 30 s of retention and about 20 kbit/s.

**Cause.** The backlog report started at the first frame of the segment, however long ago that was acknowledged.

**Fix.** The segment that is being written keeps one checkpoint. Its reported start moves there once all earlier frames are acknowledged.

**Test.** `TestPendingTimesFollowAcknowledgementsWithinASegment`.

**Cost.** The start advances only while pictures are written, and lags by about two round trips.
