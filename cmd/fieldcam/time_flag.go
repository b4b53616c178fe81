package main

import (
	"fmt"
	"time"

	"github.com/spf13/cobra"

	"example.com/fieldcam/client"
	"example.com/fieldcam/internal/timetext"
)

func addTimeFlag(command *cobra.Command, value *client.Timestamp, parse func(string, time.Time) (time.Time, error), name, usage string) {
	command.Flags().Func(name, usage, func(text string) error {
		parsed, err := parse(text, time.Now())
		*value = client.NewTimestamp(parsed)
		return err
	})
}

// addEndFlag declares a flag that is parsed after all others, because its meaning depends on start.
func addEndFlag(command *cobra.Command, start, end *client.Timestamp, name, usage string) {
	text := command.Flags().String(name, "", usage+"; a date includes its day, and a time of day follows the start")
	command.PreRunE = func(*cobra.Command, []string) error {
		if !command.Flags().Changed(name) {
			return nil
		}
		var startTime time.Time
		if *start != 0 {
			startTime = start.Time()
		}
		parsed, err := timetext.ParseEnd(*text, startTime, time.Now())
		if err != nil {
			return fmt.Errorf("invalid argument %q for --%s: %w", *text, name, err)
		}
		*end = client.NewTimestamp(parsed)
		return nil
	}
}

// addPeriodFlags declares --start, which is required, and --end.
func addPeriodFlags(command *cobra.Command, period *client.TimeRange) *cobra.Command {
	period.End = client.NewTimestamp(time.Now())
	addTimeFlag(command, &period.Start, timetext.ParseStart, "start", "start `time`: "+timetext.Examples)
	addEndFlag(command, &period.Start, &period.End, "end", "end `time` (default now)")
	cobra.CheckErr(command.MarkFlagRequired("start"))
	return command
}

func addDurationFlag(command *cobra.Command, value *time.Duration, name, usage string) {
	command.Flags().Func(name, usage, func(text string) (err error) {
		*value, err = timetext.ParseDuration(text)
		return err
	})
}
