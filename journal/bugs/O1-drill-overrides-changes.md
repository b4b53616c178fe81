# A drill's disk undid later changes

Found by the operator tester. A revocation, a password and a demotion were replaced by the drill's values.

**Cause.** The merge takes the higher revision for the later change, and a drill's lineage is above the real one.

**Fix.** An abandoned restore has its own rules: it adds records, raises counters, revokes keys, disables users and extends retention, and replaces no other value.

**Tests.** `TestAbandonedRestoreChangesNoRoleAndNoCameraGroup`, `TestAbandonedRestoreRevokesStreamKeysAndReplacesNone`.

**Cost.** A key or password that was changed on an abandoned restore must be changed again.
