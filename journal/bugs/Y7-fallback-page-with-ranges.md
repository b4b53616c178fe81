# A fallback page that honors `Range` passed the probe

Found by the tester of the archive's fixes. There was no alarm, and evicted footage read `saved` while its replay answered 503.

**Cause.** The probe ignored sizes.

**Fix.** The marker must be empty, and an absent key absent.

**Test.** `TestEndpointThatAnswersForEveryKeyFailsTheProbe`.
