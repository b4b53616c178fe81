# A device that was replaced under 8e56d09 is unknown (open)

**Found.** It was reasoned from the record format.

**Cause.** That release stored nothing about an approval or a rotation's former spool, and frames have no device ID.

**Fix.** None is possible for those records: they equal those of a camera with one device. Replacements under later releases are
recorded. The alert that mixed versions can show twice was not examined.

**Test.** `TestKnownIssueDeviceThatWasReplacedUnder8e56d09IsUnknown`.

**Second reader:** The argument holds for the record alone, but 8e56d09 audited `device.approve` and `camera.rotate` with the camera and the
time, and audit events are never deleted. A migration could set `HasReplacedSpool` and `SharedKeyRotatedAt` from them, so that those gaps
read `unknown`.
