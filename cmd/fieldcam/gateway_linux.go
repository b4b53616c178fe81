package main

import (
	"errors"

	"github.com/spf13/cobra"

	"example.com/fieldcam/internal/config"
	"example.com/fieldcam/internal/gateway"
)

func init() {
	path := gatewayCommand.Flags().String("config", config.DefaultGatewayPath, "the gateway's configuration `file`")
	gatewayCommand.RunE = func(command *cobra.Command, _ []string) error {
		settings, err := config.LoadGateway(*path)
		if err == nil {
			err = gateway.Run(command.Context(), settings, version, settings.Log.NewLogger(command.ErrOrStderr()))
		}
		if errors.Is(err, gateway.ErrNotEnrolled) {
			return exitError{err, exitCodeRemoved}
		}
		return err
	}
}
