# An erased drill changed the cluster through the bucket

Found by the operations tester. At the next restore a camera moved to the drill's group and its footage expired. A released hold
and a deleted camera returned.

**Cause.** Every inherited policy was merged alike, apart from first rules.

**Fix.** A possible drill never changes a camera's group; its group only lengthens the life of the footage so far. Holds and
cameras that have a tombstone, or that precede both the drill and the restored state, do not return. Skipping the whole policy
was rejected: it may be of a restore that was in use.

**Tests.** `TestErasedDrillMovesNoCameraAndRevivesNoHoldAtTheNextRestore`.

**Cost.** A move made under a restore that the backup does not know must be repeated.

**What remains.** A drill's own holds and cameras, and its longer periods, are still merged.
`TestKnownIssueUndeclaredDrillChangesNoRuleOfALaterRestore` shows it for a period.
