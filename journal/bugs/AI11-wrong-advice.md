# AI11: two errors gave wrong advice

- **Found by** the operator tester.
- **Symptom:** A drill on a host that reached the cluster advised stopping all nodes. A join that failed for lack of a quorum blamed a closed port.
- **Cause:** Each message named only the more common cause.
- **Fix:** The drill's error asks for a host that does not reach the nodes, and the join's also names the quorum.
- **Cost:** None.
- **Test:** `TestDrillThatReachesTheClusterAdvisesAnIsolatedHost`. The join's wording has no test.
