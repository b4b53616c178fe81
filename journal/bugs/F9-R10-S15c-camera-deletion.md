# F9, R10, S15c: a camera with a hold or footage could be deleted

- **Found by** the operator, record and storage testers.
- **Symptom:** a deletion succeeded after a restore before the disks had returned, together with a concurrent hold, and while a
  holder was down.
- **Cause:** the restored record was trusted, neither commit depended on the other, and one absent node was tolerated.
- **Fix:** a deletion is refused while a restore is unconfirmed or, for a camera that may have recorded, any node or disk is
  silent. Deletions and holds commit on condition of each other. An unused key is revoked in the commit of the deletion, so a
  deletion that loses that race changes nothing. So does one that [finds an unsealed epoch](refused-deletion-revokes-key.md).
- **Cost:** a camera that has recorded cannot be deleted while a node is down.
- **Tests:** `TestDeletionThatLosesToAHoldRevokesNoKey`,
  `TestHoldAndDeletionOfItsCameraNeverBothSucceed`, `TestCutOffNodeBlocksACameraDeletionAndNeedsAConfirmedRemoval`,
  `TestUnconfirmedRestoreBlocksACameraDeletion`.
