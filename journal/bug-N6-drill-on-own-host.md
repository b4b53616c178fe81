# Nodes follow a drill on one of their own hosts

Found by reading the design. A hold that the drill released is lost.

**Cause.** Such a drill has the same commands and state as a real restore.

**Partial fix.** Deletion pauses whenever a returning copy has a hold, camera or longer rule that the merged state lacks.

**Tests.** `TestNodeThatFollowsARestoreWithoutOneOfItsHoldsPausesDeletion`.

**Cost.** A disk that returns after `retention confirm` can need another confirmation.

**What remains.** Nodes still follow, and a running one pauses only at its merge. Voters that regain a quorum still run
beside a restored node.
