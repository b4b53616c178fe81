# A replaced device's backlog was reported as lost

**Found.** The vehicle tester stopped a device during its backfill, and gave a rotated key to a replacement. 26 s that were intact in
the old spool read `lost`.

**Cause.** A rotation forgot the enrolled spool, so the new device's empty backlog counted as evidence about the old one's frames.

**Fix.** The record keeps the former spool. If another enrolls with the new key, the times before the rotation count as those of a
shared key.

**Test.** `TestTimesBeforeARotationAreSharedIfAnotherDeviceGetsTheNewKey`.

**Cost and limits.** Pauses before such a rotation read `unknown`. The record has a new optional field, which a node of 997b6b5 drops
when it writes the record.
`TestKnownIssueReplacedDeviceIsRememberedAfterAWriteByAnEarlierRelease` shows the effect of the dropped field.
