# An audio packet across a revocation was uploaded

**Found.** Revoking a camera with audio and installing a new key uploaded one packet that ended after the revocation.

**Cause.** Only the start of a packet was compared with the withheld period.

**Fix.** The packet's longest possible duration is compared.

**Test.** `TestSoundThatEndsAfterARevocationIsWithheld`.

**Cost and limits.** About 128 ms of earlier sound also waits for approval.
