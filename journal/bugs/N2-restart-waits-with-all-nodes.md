# A restart waits although every node is back

Found in the model of package `voters`, and by the operator tester. The cluster asked for a restore.

**Cause.** A bad disk interrupted a membership change. Most often three voters had become two, the removed one had deleted its member, and the
survivor's unsynced commit index still showed the removal as pending.

**Partial fix.** The commit position that the removed node reports proves the removal, so the survivor of two voters continues. Of 1,000 model runs with one bad disk
during membership changes, 13 waited before and 6 after, and none lost a commit. Continuing from the newest log whenever a majority of members is gone was
rejected: two empty disks would then lose commits with no operator.

A learner or removed member with the same entries as the survivor of two voters also hid that survivor, by its later commit index. The voter's
log now counts as the newest. That ended 8 of the 18 waits in 2,000 runs.

**Tests.** `TestSurvivorOfTwoVotersContinuesBesideAnEqualLogWithoutAVote`, `TestSurvivorOfTwoVotersNeedsNoCommitIndexForTheRemovalOfTheThird`.

**Cost.** None.

**What remains.** Mostly the newest log is a removed member's or a learner's, which cannot lead, and its last entries may be committed. Seed 6198 is that case with intact
disks (`TestKnownIssueRestartWaitsIfARemovedLeaderHasTheNewestLog`). The alarm names the remedy.

**Second reader:** If every node answers, the newest log could continue as the only voter, even if its member was removed or is a learner.

That was applied to equal logs only. With a longer log, `RemovePeers` would leave no voter, and etcd refuses a removed ID for ever. The member
would need a new identity in its log and database, which is what `restore` gives it.
