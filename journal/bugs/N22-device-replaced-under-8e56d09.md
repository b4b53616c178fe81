# N22: a device that an earlier release replaced was unknown

- **Found by** reasoning from the record format.
- **Symptom:** One device's pause read `never_captured`, and missing frames `lost`, although another device may have footage of that time.
- **Cause:** 8e56d09 stored no approval in the ownership record, and neither it nor 997b6b5 stored the former spool of a rotation.
- **Fix:** Each node reads `device.approve` and `camera.rotate` from its audit log, at its start and each minute. A rotation now has a
  detail. One without is from an earlier release, and counts as a replacement.
- **Rejected:** Migrating the records once: during a rolling upgrade, an old node drops the new fields and makes further rotations.
- **Test:** `TestDevicesThatAnEarlierReleaseReplacedAreKnownFromTheLog`, and with the real release
  `TestPauseIsNeverCapturedOnlyIfNoEarlierReleaseReplacedTheDevice`.
- **Cost and limits:** Gaps before an earlier release's rotation lose those two states even if the device stayed. A node knows a
  replacement only once it has read the event: not while an empty log is refilled, or after a recovery from the bucket alone
  (`TestKnownIssueIncompleteAuditLogDoesNotRuleOutAReplacedDevice`).
- **Open:** A node of 8e56d09 stores an alert's press ID as part of its text, so a press that it records shows once for each camera
  (`TestKnownIssuePressThatAnEarlierReleaseRecordedOpensOneAlert`). Merging by text and time instead could hide a second press.
