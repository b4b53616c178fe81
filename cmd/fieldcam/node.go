//go:build linux

package main

import (
	"errors"

	"github.com/spf13/cobra"

	"example.com/fieldcam/internal/cluster"
	"example.com/fieldcam/internal/config"
	"example.com/fieldcam/internal/node"
)

// exitCodeRemoved is EX_CONFIG. The systemd unit does not restart a node that exits with it.
const exitCodeRemoved = 78

var nodeCommand = runWithConfig(&cobra.Command{
	Use: "node", Short: "Run a node, or drain or remove one", Args: cobra.NoArgs,
}, func(command *cobra.Command, settings config.Node, _ []string) error {
	err := node.Run(command.Context(), settings, version, settings.Log.NewLogger(command.ErrOrStderr()))
	if errors.Is(err, cluster.ErrRemoved) {
		return exitError{err, exitCodeRemoved}
	}
	return err
})

func init() {
	rootCommand.AddCommand(nodeCommand)
}
