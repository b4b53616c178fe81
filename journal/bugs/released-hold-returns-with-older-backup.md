# A released hold returns with a backup from before an earlier restore

Open. Found by the tester of the archive fixes, in seed 3 of `TestRepeatedRestoresOfRandomBackupsUndoNoChange`, whose oracle accepted any returning hold.
It now expects the backup's value if one backup is restored twice, and no hold otherwise. Of seeds 0 to 19, only seed 3 fails.

**How it shows.** A backup has a hold. The cluster is restored from another state, the hold is released, and then that backup is restored.

**Cause.** The lineage of the release is no ancestor of the restored state, so `protectFootage` drops the release.

**Why it stays.** A drill without `--drill` that releases the hold gives the merge the same inputs. Accepting the release would let that drill
delete held footage. The present error keeps footage, and deletion is paused until an administrator has checked the holds.

**Failed attempt.** With `protectFootage` limited to the restores that `isAbandoned` recognizes, the test below passes. But
`TestEarlierRestoreOfTheSameBackupRevokesTokensAndReleasesNoHold` fails: a restore that may have been a drill releases the hold.

**Test.** `TestKnownIssueHoldReleasedAfterARestoreStaysReleasedInARestoreOfAnOlderBackup`.
