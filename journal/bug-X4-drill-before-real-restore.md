# A drill counts as real once its backup is restored

Found by the tester of the fixes. The drill's disk undid a later revocation, password and demotion. Open.

**Cause.** A drill is recognized by having begun before the restored state was saved. With the drill's own backup it has not, and it equals a first real restore, whose changes must return.

**Possible fix, not attempted.** Date each copy, and take a returned disk that was written after the drill began as proof. That helps only if such a disk returns before the drill's.

**Test.** `TestKnownIssueDrillIsMergedAsARealRestoreAfterItsBackupIsRestored`.
