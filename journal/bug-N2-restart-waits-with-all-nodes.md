# A restart waits although every node is back

Found in the model of package `voters`, and by the operator tester. The cluster asked for a restore.

**Cause.** A bad disk interrupted a membership change. Most often three voters had become two, the removed one had deleted its member, and the
survivor's unsynced commit index still showed the removal as pending.

**Partial fix.** The commit position that the removed node reports proves the removal, so the survivor of two voters continues. Of 1,000 model runs with one bad disk
during membership changes, 13 waited before and 6 after, and none lost a commit. Continuing from the newest log whenever a majority of members is gone was
rejected: two empty disks would then lose commits with no operator.

**Test.** `TestSurvivorOfTwoVotersNeedsNoCommitIndexForTheRemovalOfTheThird`.

**Cost.** None.

**What remains.** Mostly the newest log is a removed member's or a learner's, which cannot lead, and its last entries may be committed. Seed 6198 is that case with intact
disks (`TestKnownIssueRestartWaitsIfARemovedLeaderHasTheNewestLog`). The alarm names the remedy.

**Second reader:** The rejection holds, but it does not show that no fix exists. If every node answers and no member is missing, the newest
log reaches `commitBound`, so it could continue as the only voter, as `ActionRemovePeers` does for a survivor, even if its member was
removed or is a learner.
