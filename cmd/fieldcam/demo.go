//go:build linux

package main

import (
	"os/signal"
	"syscall"

	"github.com/spf13/cobra"

	"example.com/fieldcam/internal/sim/demo"
)

func init() { rootCommand.AddCommand(newDemoCommand()) }

func newDemoCommand() *cobra.Command {
	command := &cobra.Command{Use: "demo", Short: "Run three nodes, a gateway and seven cameras on this machine, and print a link to the console", Args: cobra.NoArgs}
	directory := command.Flags().String("data-dir", "", "`directory` for the temporary data (default the system's temporary directory)")
	command.RunE = func(command *cobra.Command, _ []string) error {
		ctx := command.Context()
		if !signal.Ignored(syscall.SIGHUP) { // Closing the terminal deletes the data too, except under nohup.
			var stop func()
			ctx, stop = signal.NotifyContext(ctx, syscall.SIGHUP)
			defer stop()
		}
		return demo.Run(ctx, demo.Options{Directory: *directory, Output: command.OutOrStdout()})
	}
	return command
}
