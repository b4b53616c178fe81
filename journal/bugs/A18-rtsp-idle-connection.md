# A18: idle RTSP connections outlasted their token

**Found by** the access tester.

**How it showed.** A revoked token's connections between SETUP and PLAY stayed open and kept all feed slots.

**Cause.** Access was checked only while frames were read.

**Fix.** A feed's goroutine starts with the feed, and checks access while it waits for PLAY.

**Test.** `TestRTSPServesFeedsUnderTheAccessOfTheAPI/a_revocation_closes_a_connection_that_does_not_play`.

**Cost.** None.
