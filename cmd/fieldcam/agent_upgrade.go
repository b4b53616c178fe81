//go:build linux

package main

import (
	"context"
	"encoding/json"
	"errors"
	"log/slog"
	"os"
	"runtime/debug"

	"github.com/spf13/cobra"

	"example.com/fieldcam/internal/agent"
	"example.com/fieldcam/internal/agent/diagnosis"
	"example.com/fieldcam/internal/agent/spool"
	"example.com/fieldcam/internal/agent/upgrade"
	"example.com/fieldcam/internal/release"
)

func addUpgradeFlags(command *cobra.Command, values *agentFlags) {
	command.Flags().StringVar(&values.releaseKeyFile, "release-key-file", defaultReleaseKeyFile,
		"`file` with the public keys whose releases the cluster may install; without it there are no remote upgrades")
	command.AddCommand(&cobra.Command{
		Use:    upgrade.DescribeCommand,
		Hidden: true,
		Args:   cobra.NoArgs,
		RunE: func(command *cobra.Command, _ []string) error {
			return json.NewEncoder(command.OutOrStdout()).Encode(upgrade.Description{Version: release.Version(version), SpoolFormat: spool.WrittenFormat})
		},
	})
}

// runNewestRelease runs a downloaded release, or else this executable's agent. Only that release reads the vehicle file,
// which may have settings that this executable does not know.
func (f *agentFlags) runNewestRelease(ctx context.Context) error {
	runAgent := func(upgrader *upgrade.Upgrader) (err error) {
		settings := f.Config
		if settings.Vehicle, err = f.loadVehicle(); err != nil {
			return err
		}
		settings.Upgrader = upgrader
		return agent.Run(ctx, settings)
	}
	if f.UploadOnly { // root may run it on a recovered disk, so it starts nothing from there.
		return runAgent(nil)
	}
	err := upgrade.Run(ctx, upgrade.Config{
		SpoolDirectory: f.SpoolDirectory, KeyFile: f.releaseKeyFile, Version: release.Version(version),
		NewestReadableSpoolFormat: spool.NewestReadableFormat, Arguments: os.Args[1:], ReloadSignals: f.ReloadSignals,
		Logger: slog.New(slog.NewMultiHandler(f.Logger.Handler(), slog.NewTextHandler(diagnosis.SavedLog(f.SpoolDirectory), nil))),
		ReleaseMemory: func() {
			debug.FreeOSMemory()
			_ = agent.ReduceMemory() // The first call has logged any error.
		},
		ReadCrashSummary: func() string { return diagnosis.ReadCrashSummary(f.SpoolDirectory) },
	}, runAgent)
	if exit, ok := errors.AsType[upgrade.ExitError](err); ok {
		os.Exit(exit.Code)
	}
	return err
}
