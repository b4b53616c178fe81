# Viewers' update requests had no rate limit

**Found.** A tester read it in the code.

**Cause.** Only `subscribe` had a limiter, although an `update` or `unsubscribe` can send a message to the camera's owner.

**Fix.** Each of the three types has the limit of 100 per second.

**Tests.** `TestInvalidRequestClosesConnection`.

**Cost and limits.** None.
