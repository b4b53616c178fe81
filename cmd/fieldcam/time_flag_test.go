package main

import (
	"testing"
	"time"
	_ "time/tzdata"

	"github.com/stretchr/testify/require"
)

func TestParseTimeArgument(t *testing.T) {
	zone, err := time.LoadLocation("America/Chicago")
	require.NoError(t, err)
	now := time.Date(2027, 1, 31, 9, 0, 0, 0, zone)
	for text, expected := range map[string]string{
		"now": "2027-01-31T15:00:00Z", "10m": "2027-01-31T14:50:00Z", "-10m": "2027-01-31T14:50:00Z", "1.5d ago": "2027-01-30T03:00:00Z",
		"8:30": "2027-01-31T14:30:00Z", "2027-07-01 08:30:15.25": "2027-07-01T13:30:15.25Z", "2027-01-02": "2027-01-02T06:00:00Z",
		"8:30 am": "2027-01-31T14:30:00Z", "2027-01-30 2:05:10PM": "2027-01-30T20:05:10Z", "12:15 AM": "2027-01-31T06:15:00Z",
		"2027-11-07t01:30-05:00": "2027-11-07T06:30:00Z", "2027-01-31T08:30:00Z": "2027-01-31T08:30:00Z",
	} {
		parsed, err := parseTimeArgument(text, now)
		require.NoError(t, err, text)
		require.Equal(t, expected, parsed.UTC().Format(time.RFC3339Nano), text)
	}
	for text, expectedMessage := range map[string]string{
		"2027-03-14 02:30": "daylight saving", "2027-11-07 01:30": "daylight saving",
		"01/02/2027": "expected a time", "": "expected a time", "+10m": "expected a time", "999999d": "expected a time",
	} {
		_, err := parseTimeArgument(text, now)
		require.ErrorContains(t, err, expectedMessage, text)
	}
}

func TestFutureStartTimeNeedsADate(t *testing.T) {
	now := time.Date(2027, 1, 31, 2, 0, 0, 0, time.UTC)
	_, err := parseStartTime("14:05", now)
	require.ErrorContains(t, err, `"2027-01-30 14:05"`)
	for _, text := range []string{"2:00", "now", "10m", "2027-01-31 14:05"} {
		_, err := parseStartTime(text, now)
		require.NoError(t, err, text)
	}
}

func FuzzParseTimeArgument(f *testing.F) {
	for _, seed := range []string{"30d", "1h30m ago", "08:30", "2027-01-31T08:30:00-05:00"} {
		f.Add(seed)
	}
	now := time.Date(2027, 1, 31, 9, 0, 0, 0, time.UTC)
	f.Fuzz(func(t *testing.T, text string) {
		parsed, err := parseTimeArgument(text, now)
		if err != nil {
			return
		}
		again, err := parseTimeArgument(parsed.Format(time.RFC3339Nano), now)
		require.NoError(t, err)
		require.True(t, parsed.Equal(again))
	})
}
