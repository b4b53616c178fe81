# W13: five false texts and times

- **Found by** a browser tester.
- **Symptom:** "No sound" while it played. The oldest time beside the newest alert. A late end of a disabled user's replay. "Not uploaded"
  for future time. An expiry of `90d` in the past.
- **Cause:** The label used the gaps on disk, although the live subscription had the sound. The row took its first alert. A disabled account
  cannot report the end. The report had no text for the future. A duration alone means "ago".
- **Fix:** Playing sound overrides a gap. The row has the newest time. A node ends the replay views of an account that loses access. The
  report lists future time as such. An expiry is first read as "in" that duration.
- **Test:** `TestAuditLogCoversEachAccess`, `TestReportDoesNotBlameTheCameraForFutureTime`, and three tests in
  `test/browser/display.test.js`.
- **Cost and limits:** The manifest keeps `not_uploaded` for future time, which a later export may contain.
