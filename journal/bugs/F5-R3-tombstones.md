# Merges confused deleted keys with missing ones

Found by the operator and record testers. A returning disk revived a deleted token, and a second restore dropped a token that
had been created again.

**Cause.** A key counted as deleted exactly if some restore had carried it.

**Fix.** Deleting a user, token, camera, hold, rule or node writes a tombstone in the same commit. A merge skips a value only
if its state does not include that deletion.

**Tests.** `TestReturningDiskDoesNotReviveAKeyThatWasCreatedAndDeletedAfterTheRestore`,
`TestKeyThatWasCreatedAgainAfterTheBackupSurvivesASecondRestore`.

**Cost.** One small permanent row for each deleted key.
