package main

import (
	"errors"
	"fmt"
	"math"
	"strings"
	"time"

	"github.com/spf13/cobra"

	"example.com/fieldcam/client"
)

const (
	hoursPerDay  = 24
	timeExamples = `"2027-01-31 08:30" or "08:30" (local), "2027-01-31T08:30:00-05:00", "10m" (ago), or "now"`
)

var timeLayouts = []string{time.DateTime, "2006-01-02 15:04", "2006-01-02 3:04:05PM", "2006-01-02 3:04PM", time.DateOnly}

func addTimeFlag(command *cobra.Command, value *client.Timestamp, parse func(string, time.Time) (time.Time, error), name, usage string) {
	command.Flags().Func(name, usage, func(text string) error {
		parsed, err := parse(text, time.Now())
		*value = client.NewTimestamp(parsed)
		return err
	})
}

// addPeriodFlags declares --start, which is required, and --end.
func addPeriodFlags(command *cobra.Command, period *client.TimeRange) *cobra.Command {
	period.End = client.NewTimestamp(time.Now())
	addTimeFlag(command, &period.Start, parseStartTime, "start", "start `time`: "+timeExamples)
	addTimeFlag(command, &period.End, parseTimeArgument, "end", "end `time` (default now)")
	cobra.CheckErr(command.MarkFlagRequired("start"))
	return command
}

// parseStartTime refuses a future time with no date. After midnight, "14:05" most likely means the
// previous day, and a hold or an export of the wrong day would miss the footage.
func parseStartTime(text string, now time.Time) (time.Time, error) {
	parsed, err := parseTimeArgument(text, now)
	if hasDate := strings.Contains(text, "-"); err == nil && !hasDate && parsed.After(now) {
		err = fmt.Errorf("that time is in the future today; add the date, such as %q", now.AddDate(0, 0, -1).Format(time.DateOnly)+" "+text)
	}
	return parsed, err
}

// parseTimeArgument reads a time without an offset in the zone of now.
func parseTimeArgument(text string, now time.Time) (time.Time, error) {
	text = strings.TrimSpace(text)
	if strings.EqualFold(text, "now") {
		return now, nil
	}
	if age, err := parseDurationArgument(strings.TrimPrefix(strings.TrimSuffix(text, " ago"), "-")); err == nil {
		return now.Add(-age), nil
	}
	text = strings.NewReplacer("T", " ", " AM", "AM", " PM", "PM").Replace(strings.ToUpper(text))
	for _, layout := range timeLayouts {
		if parsed, err := time.Parse(layout+"Z07:00", text); err == nil {
			return parsed, nil
		}
		for _, local := range []string{text, now.Format(time.DateOnly) + " " + text} {
			if wallClock, err := time.Parse(layout, local); err == nil {
				parsed, _ := time.ParseInLocation(layout, local, now.Location())
				return parsed, checkUniqueLocalTime(parsed, wallClock.Format(time.DateTime))
			}
		}
	}
	return time.Time{}, errors.New("expected a time such as " + timeExamples)
}

// checkUniqueLocalTime refuses a wall-clock time that a daylight saving change skips or repeats.
func checkUniqueLocalTime(parsed time.Time, wallClock string) error {
	showsWallClock := func(shift time.Duration) bool { return parsed.Add(shift).Format(time.DateTime) == wallClock }
	if !showsWallClock(0) || showsWallClock(time.Hour) || showsWallClock(-time.Hour) {
		return fmt.Errorf("a daylight saving change skips or repeats local time %s; append its UTC offset, such as %s", wallClock, parsed.Format("-07:00"))
	}
	return nil
}

// parseDurationArgument reads an unsigned Go duration, or a number of days such as "30d".
func parseDurationArgument(text string) (time.Duration, error) {
	goText, factor := text, time.Duration(1)
	if days, isDays := strings.CutSuffix(text, "d"); isDays && strings.Trim(days, "0123456789.") == "" {
		goText, factor = days+"h", hoursPerDay
	}
	duration, err := time.ParseDuration(goText)
	if err != nil || strings.ContainsAny(text, "+-") || duration > math.MaxInt64/factor {
		return 0, fmt.Errorf("%q is not a duration such as 90s, 72h or 30d", text)
	}
	return duration * factor, nil
}
