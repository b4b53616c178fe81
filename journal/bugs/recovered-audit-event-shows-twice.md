# A change could have two audit events

Found by `TestEveryCommittedChangeOfAKilledNodeIsAudited`, once, at high load. The cause is from reading the code.

**Cause.** The first running node records the pending events of an unreachable node. If that node was only suspected, or returns, its own events arrive too.

**Fix.** No node can know whether the original exists, so both stay stored. A search omits a recovered event if the log has its original, or an equal recovered event.

**Test.** `TestSearchOmitsRecoveredEventsThatRepeatAnotherEvent`.

**Cost.** One index lookup for each recovered event that a search matches.
