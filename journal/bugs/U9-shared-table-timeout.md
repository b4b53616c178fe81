# Held footage read `unavailable` in a query over many partly expired objects

**Found.** The operator tester saw 11 of 28 holds in that state, with 1 s of store latency and no alarm.

**Cause.** The tables of all those objects, read 8 at a time, shared one timeout of 6 s.

**Fix.** Each table has its own timeout, and the whole summary has one minute, as in a position search.

**Test.** `TestEachPartlyExpiredObjectHasItsOwnTableTimeout`.

**Cost.** Such a query takes longer: two store round trips for every 8 objects, in each summary. By calculation, the minute suffices
for 240 objects at 1 s of latency, and 2,400 at 100 ms.
