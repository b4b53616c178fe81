# AA3: a change of adapters was taken for a clone

- **Found by** the third tester of the archive's fixes.
- **Symptom:** Deletion paused "because the cluster was restored from a backup" after nodes got an adapter one at a time during an outage of the store, or after adapters joined a bond and all nodes restarted.
- **Cause:** New installation IDs were registered only while the bucket was readable. Bonding changed the ID, as in [AA2](AA2-bonded-image.md).
- **Fix:** Registration does not wait for the bucket, bonding keeps the ID, and the alarm names all causes of the pause.
- **Rejected:** Accepting a node that keeps any one address. Some adapters, such as the USB link to a management controller, may have the same address on every host.
  A new adapter in all nodes at once still needs a take-over, as documented.
- **What remains:** By reading, a node with a stale view can write a previous ID back until its next poll. Changing the last two nodes within seconds
  can therefore still end the generation, which loses nothing. A test that did so timed out in 1 of 40 runs.
- **Tests:** `TestChangedInstallationIsRegisteredWhileTheBucketIsDown`, `TestInstallationIDIncludesAdaptersWithAssignedAddresses`,
  and for the open part `TestKnownIssueStaleInstallationIDDoesNotEndTheGeneration`.
