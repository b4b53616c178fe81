# T13: `27-1-08` was read as 27 January 2008

- **Found by** the clients tester.
- **Symptom:** It was accepted, while `27-01-08` was refused as ambiguous.
- **Cause:** The check for a leading year required two digits for the month and the day.
- **Fix:** It accepts one or two.
- **Test:** The refused texts in `internal/timetext/time_test.go`.
- **Cost and limits:** Such dates need a four-digit year.
