# C2, A7: SETUP on a second connection ended the node

**Found by** the clients and access testers.

**How it showed.** A reader that set up the second track of its session on another connection made gortsplib panic.

**Cause.** Each connection has its own stream, and the library allows one stream per session.

**Fix.** SETUP makes the check that PLAY already made, and answers 454.

**Test.** `TestRTSPServesFeedsUnderTheAccessOfTheAPI/a_session_is_refused_on_a_second_connection`.

**Cost.** None.
