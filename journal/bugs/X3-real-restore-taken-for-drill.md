# A real restore was merged as a drill

Found by the tester of the fixes. After a second restore from a survivor's own state, a revoked token and a deleted user returned.

**Cause.** A state that was copied without a quorum was dated at its save, so the old cluster seemed to have run during the first restore.

**Fix.** A state is dated at the node's last sign of a quorum.

**Test.** `TestRestoreDuringAnOutageIsNoDrillForAStateThatWasCopiedLater`.

**Cost.** A state that was copied from a peer can be dated too early, so a restore skips more IDs and epochs.
