# AI6: a drain during a reboot left both copies in one failure domain

- **Found by** the operator tester.
- **Symptom:** With the domains A, A, B and B, one node of B was drained and removed while the other rebooted. 73 frames then had no copy in B, and nothing repaired that.
- **Cause:** The drain required a second domain only if a present node could take the copy.
- **Fix:** It also counts the domains of nodes that are expected back, and sends the copy once such a node has returned.
- **Cost:** Such a drain waits for up to the repair delay. After that it still ends with one domain, so the tester's script, whose node returns only then, still fails. A variant whose node returns in time passes.
- **Later:** repair spreads footage that is in one domain, so the node gets its copy when it returns (`TestDomainThatReturnsAfterADrainGetsItsCopyBack`).
- **Test:** `TestDrainWaitsForTheOnlyOtherNodeOfItsFailureDomain`
