# A drill's deletions reached the real cluster

Found by the operator tester. After a later restore, the drill's disk released a hold and deleted a user.

**Cause.** Only a lineage above the current one counted as abandoned.

**Fix.** The state records which lineages are ancestors, and the time of each restore. A change from any other lineage
releases no hold, shortens no rule and deletes no camera, and its merge pauses deletion. If it began while the cluster was in
use, none of its deletions is merged.

**Tests.** `TestDrillRemovesNothingFromAClusterThatIsRestoredLater`,
`TestEarlierRestoreOfTheSameBackupRevokesTokensAndReleasesNoHold`.

**Cost.** New optional fields in `restore/sources/`. A hold released between two restores of one backup returns.

**What remains.** [X4](X4-drill-before-real-restore.md) covers a drill between a backup and its restore.
A drill's first rule for a group is merged, with the pause.
