# W6: an export did not say that events or positions may be missing

- **Found by** a browser tester.
- **Symptom:** With an alert still on an offline unit the report said "Alerts and bookmarks: None". Without a fix it said "Gaps: None".
- **Cause:** Only video and audio were expected at all times.
- **Fix:** Each time whose video is `not_uploaded` is also such a gap of the event track. `times_without_position` lists the periods without
  a fix. The report states both.
- **Rejected:** Positions in `gaps`: every export of a camera without a receiver would have one.
- **Test:** `TestReportSaysThatEventsAndPositionsOfAnOfflineCameraMayBeMissing`, `TestTimesWithoutAFixAreListed`.
- **Cost and limits:** The event gap is also listed for a connected camera with a backlog, which may have sent all its events.
