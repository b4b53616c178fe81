//go:build linux

package main

import (
	"github.com/spf13/cobra"
)

func newUnappliedChangesCommand() *cobra.Command {
	var dismisses bool
	command := newClientCommand("changes", "List the changes after the backup that a restore has not applied", cobra.NoArgs, func(in invocation) error {
		status, err := in.client.GetRestoreStatus(in.ctx)
		if err == nil && dismisses {
			err = in.client.DismissUnappliedChanges(in.ctx)
		}
		if err != nil {
			return err
		}
		return in.printResult(status, func(table textTable) {
			for _, description := range status.UnappliedChanges {
				table.addRow(description)
			}
			switch {
			case len(status.UnappliedChanges) == 0:
				table.addRow("No change is waiting.")
			case dismisses:
				table.addRow("These are now dismissed.")
			default:
				table.addRow("Repeat those that you still want, and then run this command with --dismiss.")
			}
		})
	})
	command.Flags().BoolVar(&dismisses, "dismiss", false, "empty the list, which ends its alarm")
	return command
}
