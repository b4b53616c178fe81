# A joining member kept reporting a dead leader

Found by the operator tester. A leader crash while a restarted node caught up ended the quorum with no alarm and no recovery.

**Cause.** etcd lists a joining member as a voter until it applies its own addition. It reported a leader and never
campaigned, so no stored voter resumed.

**Fix.** `Member.View` reports the member as a learner until its applied index reaches the join index.

**Tests.** `TestJoiningMemberIsALearnerBeforeItHasAppliedItsAddition`.

**Cost.** None.
