# A cloned disk made the vehicle's footage `never_captured`

**Found.** The vehicle tester connected a copy of a spool, with no camera, while the vehicle was offline.

**Cause.** The owner refused the vehicle as a second run of the spool and recorded nothing, so the clone's idle report counted as
evidence.

**Fix.** The owner logs that refusal, and has the key marked as shared until its rotation.

**Test.** `TestSecondRunOfAConnectedSpoolIsReportedAsACopy`, `TestCopiedSpoolMakesTheKeySharedWithinTheEpoch`.

**Cost and limits.** The cluster cannot tell which copy is the vehicle, so the connected one stays. A copy is noticed only when both
reach the owner. `--needs-approval` does not list it, since no approval applies.
