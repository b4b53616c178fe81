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
	} {
		parsed, err := ParseTime(text, now)
		assert.NoError(t, err, text)
		assert.Equal(t, expected, parsed.UTC().Format(time.RFC3339Nano), text)
	}
	for text, expectedMessage := range map[string]string{
		"2027-03-14 02:30": "daylight saving", "2027-11-07 01:30": "daylight saving",
		"01/02/2027": "January 2 or February 1", "dec 30": "add the year", "monday": "ambiguous", "9:00 EST": "UTC offset",
		"30th December": "add the year", "29 Feb": "add the year",
		"13pm": "time of day", "2/30/2027": "expected a time", "1405": "expected a time", "jan 28 2027 evening": "expected a time",
		"9": "expected a time", "2027": "expected a time", "9.15": "expected a time", "1/28/2027 9": "expected a time",
		"": "expected a time", "+10m": "expected a time", "999999d": "expected a time",
	} {
		_, err := ParseTime(text, now)
		assert.ErrorContains(t, err, expectedMessage, text)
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
