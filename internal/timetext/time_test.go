package timetext

import (
	"testing"
	"time"
	_ "time/tzdata"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
)

func TestParseTime(t *testing.T) {
	zone, err := time.LoadLocation("America/Chicago")
	require.NoError(t, err)
	now := time.Date(2027, 1, 31, 9, 0, 0, 0, zone)
	for text, expected := range map[string]string{
		"now": "2027-01-31T15:00:00Z", "10m": "2027-01-31T14:50:00Z", "-10m": "2027-01-31T14:50:00Z", "1.5d ago": "2027-01-30T03:00:00Z",
		"8:30": "2027-01-31T14:30:00Z", "2027-07-01 08:30:15.25": "2027-07-01T13:30:15.25Z", "2027-01-02": "2027-01-02T06:00:00Z",
		"8:30 am": "2027-01-31T14:30:00Z", "2027-01-30 2:05:10PM": "2027-01-30T20:05:10Z", "12:15 AM": "2027-01-31T06:15:00Z",
		"2027-11-07t01:30-05:00": "2027-11-07T06:30:00Z", "2027-01-31T08:30:00Z": "2027-01-31T08:30:00Z",
		"9am": "2027-01-31T15:00:00Z", "12 a.m.": "2027-01-31T06:00:00Z", "yesterday 14:00": "2027-01-30T20:00:00Z",
		"2pm Yesterday": "2027-01-30T20:00:00Z", "yesterday at noon": "2027-01-30T18:00:00Z", "yesterday": "2027-01-30T06:00:00Z",
		"10 minutes ago": "2027-01-31T14:50:00Z", "an hour ago": "2027-01-31T14:00:00Z", "in 1 year": "2028-01-31T15:00:00Z",
		"1/28/2027 9:15": "2027-01-28T15:15:00Z", "28.1.2027 9:15": "2027-01-28T15:15:00Z", "1-28-27 9:15pm": "2027-01-29T03:15:00Z",
		"Jan 28, 2027, 09:15:00 CST": "2027-01-28T15:15:00Z", "28 January 2027": "2027-01-28T06:00:00Z",
		"jan 28 9am":           "2027-01-28T15:00:00Z",
		"last friday 9:00 UTC": "2027-01-29T09:00:00Z", "2 days ago 9am": "2027-01-29T15:00:00Z", "1/1/2027": "2027-01-01T06:00:00Z",
		"2027-11-07 01:30:00 CDT": "2027-11-07T06:30:00Z", "2027-11-07 01:30:00 CST": "2027-11-07T07:30:00Z",
		"8 Jan": "2027-01-08T06:00:00Z", "Jan 8th 9am": "2027-01-08T15:00:00Z", "1st of January": "2027-01-01T06:00:00Z",
		"January 8": "2027-01-08T06:00:00Z", "August 1st, 2026 9am": "2026-08-01T14:00:00Z",
		"9am last friday": "2027-01-29T15:00:00Z", "Thu Jan 28 09:15:00 CST 2027": "2027-01-28T15:15:00Z",
		"0744": "2027-01-31T13:44:00Z", "744am": "2027-01-31T13:44:00Z", "744 PM": "2027-02-01T01:44:00Z", "2030": "2027-02-01T02:30:00Z",
		"yesterday 1405": "2027-01-30T20:05:00Z", "jan 28 0744": "2027-01-28T13:44:00Z", "jan 28 2027 2015": "2027-01-29T02:15:00Z",
		"2027-01-28 0744 -0500": "2027-01-28T12:44:00Z", "midnight": "2027-01-31T06:00:00Z",
	} {
		parsed, err := ParseTime(text, now)
		assert.NoError(t, err, text)
		assert.Equal(t, expected, parsed.UTC().Format(time.RFC3339Nano), text)
	}
	for text, expectedMessage := range map[string]string{
		"2027-03-14 02:30": "daylight saving", "2027-11-07 01:30": "daylight saving",
		"01/02/2027": "January 2 or February 1", "dec 30": "add the year", "monday": "ambiguous", "9:00 EST": "UTC offset",
		"30th December": "add the year", "29 Feb": "add the year",
		"13pm": "time of day", "2/30/2027": "expected a time", "1465": "expected a time", "jan 28 2027 evening": "expected a time",
		"9": "expected a time", "2027": "20:27", "9.15": "expected a time", "1/28/2027 9": "expected a time",
		"": "expected a time", "+10m": "expected a time", "999999d": "expected a time",
	} {
		_, err := ParseTime(text, now)
		assert.ErrorContains(t, err, expectedMessage, text)
	}
}

func TestTextWithTwoReadingsIsRefused(t *testing.T) {
	zone, err := time.LoadLocation("America/Chicago")
	require.NoError(t, err)
	now := time.Date(2027, 1, 31, 9, 0, 0, 0, zone)
	for _, text := range []string{
		"Jan 8 2000", "8 December 2015", "14:00-15:00", "yesterday 9:00-10:00", "0900-1000", "2027-01-28 22:00-02:00", "14:00 -15:00",
		"27-01-02", "27-1-08", "27/1/02", "27-1-12", "tue jan 4",
	} {
		parsed, err := ParseTime(text, now)
		assert.Error(t, err, "%q is %v", text, parsed)
	}
	for text, expected := range map[string]string{
		"Jan 8 2026": "2026-01-08T06:00:00Z", "Jan 8 1900": "2027-01-09T01:00:00Z", "Jan 8 2015 9am": "2015-01-08T15:00:00Z",
		"Dec 8 1999": "1999-12-08T06:00:00Z", "2015-01-08": "2015-01-08T06:00:00Z", "9:00 -10:00": "2027-01-31T19:00:00Z",
		"9:00:00-10:00": "2027-01-31T19:00:00Z", "2027-01-28T09:00-10:00": "2027-01-28T19:00:00Z",
		"2027-11-07 01:30-05:00": "2027-11-07T06:30:00Z", "01/01/27": "2027-01-01T06:00:00Z", "mon jan 4": "2027-01-04T06:00:00Z",
	} {
		parsed, err := ParseTime(text, now)
		assert.NoError(t, err, text)
		assert.Equal(t, expected, parsed.UTC().Format(time.RFC3339), text)
	}
}

func TestRelativeMonthEndsAtTheLastDayOfAShorterMonth(t *testing.T) {
	now := time.Date(2028, 3, 31, 9, 0, 0, 0, time.UTC)
	for text, expected := range map[string]string{"1 month ago": "2028-02-29", "13 months ago": "2027-02-28", "in 1 month": "2028-04-30"} {
		parsed, err := ParseTime(text, now)
		require.NoError(t, err)
		assert.Equal(t, expected+" 09:00:00", parsed.Format(time.DateTime), text)
	}
}

func TestFutureStartTimeNeedsADate(t *testing.T) {
	now := time.Date(2027, 1, 31, 2, 0, 0, 0, time.UTC)
	_, err := ParseStart("14:05", now)
	require.ErrorContains(t, err, `"2027-01-30 14:05"`)
	for _, text := range []string{"2:00", "now", "10m", "2027-01-31 14:05"} {
		_, err := ParseStart(text, now)
		require.NoError(t, err, text)
	}
}

func TestEndIncludesItsDayAndFollowsTheStart(t *testing.T) {
	for _, test := range []struct{ zone, start, end, expected string }{
		{"America/Chicago", "Jan 7", "Jan 8", "2027-01-09 00:00 CST"},
		{"America/Chicago", "yesterday", "yesterday", "2027-01-31 00:00 CST"},
		{"America/Chicago", "", "2027-01-08", "2027-01-09 00:00 CST"},
		{"America/Chicago", "", "7:45", "2027-01-31 07:45 CST"},
		{"America/Chicago", "Jan 7", "Jan 8 00:00", "2027-01-08 00:00 CST"},
		{"America/Chicago", "Jan 7", "Jan 8 midnight", "2027-01-09 00:00 CST"},
		{"America/Chicago", "Jan 7", "2 days ago", "2027-01-29 09:00 CST"},
		{"America/Chicago", "yesterday 7:00", "7:45", "2027-01-30 07:45 CST"},
		{"America/Chicago", "yesterday 7:00", "today 7:45", "2027-01-31 07:45 CST"},
		{"America/Chicago", "Jan 7 23:30", "0015", "2027-01-08 00:15 CST"},
		{"America/Chicago", "Jan 7 20:00", "3:00 UTC", "2027-01-07 21:00 CST"},
		{"America/Chicago", "7:00", "midnight", "2027-02-01 00:00 CST"},
		{"America/Chicago", "2026-03-08 22:00", "2:30", "2026-03-09 02:30 CDT"},
		{"America/Chicago", "2026-11-01 1:45 CDT", "1:15 CST", "2026-11-01 01:15 CST"},
		{"America/Chicago", "2026-11-01", "2026-11-01", "2026-11-02 00:00 CST"},
		{"America/Chicago", "2026-10-31 23:00", "1:30", "daylight saving"},
		{"America/Chicago", "8:40", "8:05", "is not after start"},
		{"America/Havana", "2026-03-07", "2026-03-07", "2026-03-08 01:00 CDT"},
		{"Asia/Tokyo", "Jan 7 1:00", "17:00 UTC", "2027-01-07 02:00 JST"},
	} {
		zone, err := time.LoadLocation(test.zone)
		require.NoError(t, err)
		now := time.Date(2027, 1, 31, 9, 0, 0, 0, zone)
		start, err := ParseStart(test.start, now)
		require.Equal(t, test.start == "", err != nil)
		end, err := ParseEnd(test.end, start, now)
		actual := end.In(zone).Format("2006-01-02 15:04 MST")
		if err != nil {
			actual = err.Error()
		}
		assert.Contains(t, actual, test.expected, "%q to %q", test.start, test.end)
	}
}

func FuzzParseEnd(f *testing.F) {
	for _, seed := range []string{"0744", "7:45 -1200", "midnight", "jan 8"} {
		f.Add(seed)
	}
	now := time.Date(2027, 1, 31, 9, 0, 0, 0, time.UTC)
	start := now.Add(-3 * Day)
	f.Fuzz(func(t *testing.T, text string) {
		typed, _ := parseText(text, now)
		if end, err := ParseEnd(text, start, now); err == nil && !typed.hasDate {
			require.WithinRange(t, end, start.Add(1), start.Add(Day))
		}
	})
}

func FuzzParseTime(f *testing.F) {
	for _, seed := range []string{"30d", "1h30m ago", "08:30", "2027-01-31T08:30:00-05:00"} {
		f.Add(seed)
	}
	now := time.Date(2027, 1, 31, 9, 0, 0, 0, time.UTC)
	f.Fuzz(func(t *testing.T, text string) {
		parsed, err := ParseTime(text, now)
		if err != nil || parsed.Year() <= minYear || parsed.Year() >= maxYear {
			return
		}
		again, err := ParseTime(parsed.UTC().Format(time.RFC3339Nano), now)
		require.NoError(t, err)
		require.True(t, parsed.Equal(again))
	})
}

func TestParseDuration(t *testing.T) {
	for text, expected := range map[string]time.Duration{
		"1h30m": 90 * time.Minute, "30 Days": 30 * Day, "2w": 14 * Day, "1y": 366 * Day, "7 years": 2557 * Day, "6 months": 184 * Day,
		"1.5 years": 550 * Day, "1 day and 2 hours": 26 * time.Hour, "250ms": 250 * time.Millisecond,
	} {
		actual, err := ParseDuration(text)
		require.NoError(t, err, text)
		require.Equal(t, expected, actual, text)
	}
}

func TestNeverAndForeverKeepAllFootage(t *testing.T) {
	for _, text := range []string{"forever", " Never "} {
		period, err := ParseRetention(text)
		require.NoError(t, err)
		require.Zero(t, period)
	}
}

func TestRetentionRefusesAmbiguousPeriods(t *testing.T) {
	for text, expectedMessage := range map[string]string{
		"6m": `"months" or "minutes"`, "1y 6M": "ambiguous", "30": "with a unit", "0d": "minimum", "-1d": "not a duration",
		"1,000 days": "not a duration", "0.5 months": "ambiguous", "1000 years": "limit",
	} {
		_, err := ParseRetention(text)
		require.ErrorContains(t, err, expectedMessage, text)
	}
}

func FuzzParseDuration(f *testing.F) {
	f.Add("289 years, 11 months and 1.5d")
	f.Fuzz(func(t *testing.T, text string) {
		duration, _ := ParseDuration(text)
		require.GreaterOrEqual(t, duration, time.Duration(0))
	})
}
