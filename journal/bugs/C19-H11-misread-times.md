# C19, H11: typed times were misread

- **Found by** the clients and connectors testers.
- **Symptom:** `Jan 8 2000` was a year, `14:00-15:00` a time with offset -15:00, `27-01-02` in 2002, and `1 month ago` on 31 March was 3
  March. `tue jan 4` passed on a Monday.
- **Cause:** The parser took the first reading that succeeded. `AddDate` carries missing days into the next month. A weekday was checked
  against year 0.
- **Fix:** A text with both readings is refused, with the forms that are unambiguous. An offset is from -12:00 to +14:00. A relative month
  ends at the month's last day.
- **Test:** `TestTextWithTwoReadingsIsRefused`, `TestRelativeMonthEndsAtTheLastDayOfAShorterMonth`.
- **Cost and limits:** `Jan 8 2015` must be written `2015-01-08`, and `09:15-05:00` needs a space, seconds or a `T` unless that is the local
  offset.
