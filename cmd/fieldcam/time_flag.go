package main

import (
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

// addPeriodFlags declares --start, which is required, and --end.
func addPeriodFlags(command *cobra.Command, period *client.TimeRange) *cobra.Command {
	period.End = client.NewTimestamp(time.Now())
	addTimeFlag(command, &period.Start, timetext.ParseStart, "start", "start `time`: "+timetext.Examples)
	addTimeFlag(command, &period.End, timetext.ParseTime, "end", "end `time` (default now)")
	cobra.CheckErr(command.MarkFlagRequired("start"))
	return command
}

func addDurationFlag(command *cobra.Command, value *time.Duration, name, usage string) {
	command.Flags().Func(name, usage, func(text string) (err error) {
		*value, err = timetext.ParseDuration(text)
		return err
	})
}
