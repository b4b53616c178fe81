# Gaps in the archive's fixes

Found by the tester of those fixes. Y4 is in [the entry of B15](bug-B15-full-bucket.md).

| Bug | Symptom | Cause | Fix | Test |
| --- | --- | --- | --- | --- |
| Y1 | With a node absent, a file-level rollback reused a camera ID, and a copy wrote objects under the original's prefix. | An unconfirmed node skipped the search for a manifest, and only manifests were withheld. | It searches first, and sends no PUT. | `TestUnconfirmedCopyWritesNothingAndStillDetectsARollback` |
| Y2 | A rollback across a restore hid the later footage and holds. | The old generation had no later manifest. | A take-over adds one. | `TestClusterThatReturnsToAGenerationThatWasTakenOverDetectsIt` |
| Y5 | A drain trusted a bucket with an expiry rule. | Only eviction looked at that check. | `ConfirmArchived` does. | `TestObjectInAnUnfitBucketIsNotConfirmedForADrain` |
| Y6 | Holds that a node wrote to the old bucket did not reach the new one. | The digest in the head said that they were stored. | The maintainer checks that the policy exists. | `TestPolicyThatWentToAnotherBucketIsWrittenAgain` |
| Y7 | A fallback page that honors `Range` passed the probe. | The probe ignored sizes. | The marker must be empty, and an absent key absent. | `TestEndpointThatAnswersForEveryKeyFailsTheProbe` |

**Cost.** One more request for each poll of the maintainer. A take-over makes an old cluster that still runs continue as a restored one.

**What remains.** Y3: a copy of nodes that have only run 997b6b5 can delete the original's objects, because that release
recorded nothing to compare. The creation time of the state directory against the node's join time would also take every past
migration for a clone. Y2 still shows if the later generation was never taken over.
