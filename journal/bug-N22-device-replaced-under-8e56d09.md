# A device that was replaced under 8e56d09 is unknown (open)

**Found.** It was reasoned from the record format.

**Cause.** That release stored nothing about an approval or a rotation's former spool, and frames have no device ID.

**Fix.** None is possible for those records: they equal those of a camera with one device. Replacements under later releases are
recorded. The alert that mixed versions can show twice was not examined.

**Test.** `TestKnownIssueDeviceThatWasReplacedUnder8e56d09IsUnknown`.
