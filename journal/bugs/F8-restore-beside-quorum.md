# A restore ran beside a quorum

Found by the operator tester. With a backup from a node that was later removed, two clusters had a quorum.

**Cause.** The restore probed under the removed ID, and took the refusal for a node that is down.

**Fix.** It probes under an ID that is not issued, and also probes the nodes that newer states list.

**Tests.** `TestRestoreFindsAQuorumOfNodesThatReplacedThoseOfTheBackup`.

**Cost.** None.
