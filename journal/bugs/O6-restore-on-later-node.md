# Survivors did not follow a restore on a node that the backup lacks

Found by the operator tester. They waited for a dead voter.

**Cause.** The restore gave that node a new ID, and a probe ignored an answer with another ID.

**Fix.** The status has the name, and an answer of a later lineage with the listed name counts.

**Tests.** `TestSurvivorFollowsARestoreOnANodeThatJoinedAfterTheBackup`.

**Cost.** A field in the status.
