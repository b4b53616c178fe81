//go:build linux

package main

import (
	"context"
	"errors"
	"io"

	"github.com/spf13/cobra"

	"example.com/fieldcam/internal/agent/control"
)

func newAgentTalkCommands() []*cobra.Command {
	format := control.FormatPCM
	listen := newAgentStreamCommand("listen", "Write the dispatchers' speech to standard output, for a loudspeaker",
		func(ctx context.Context, socketPath string) (io.ReadCloser, error) {
			return control.OpenSpeech(ctx, socketPath, format)
		})
	listen.Example = "  fieldcam agent listen | aplay -f S16_LE -r 48000 -c 1 --buffer-time 100000"
	addChoiceFlag(listen, &format, "format", "output `format`; pcm is 16-bit little-endian mono at 48 kHz, and opus is JSON Lines", control.FormatPCM, control.FormatOpus)
	return []*cobra.Command{
		listen,
		newAgentStreamCommand("alerts", "Print a line of JSON when an alert of this device is queued, received and acknowledged", control.OpenAlerts),
	}
}

// newAgentStreamCommand returns a command that copies a stream of the first selected camera to standard output. Each has the
// speech for all cameras, and the alerts of "fieldcam agent alert".
func newAgentStreamCommand(use, short string, open func(ctx context.Context, socketPath string) (io.ReadCloser, error)) *cobra.Command {
	command := newAgentLocalCommand(use, short, func(in invocation, socketPaths []string) error {
		stream, err := open(in.ctx, socketPaths[0])
		if err != nil {
			return err
		}
		defer stream.Close()
		if _, err = io.Copy(in.OutOrStdout(), stream); in.ctx.Err() != nil {
			return nil
		}
		return errors.Join(errors.New("the agent has stopped, or the output took no data for a second"), err)
	})
	command.Args = cobra.NoArgs
	command.Flags().Lookup("camera").Usage = "`name` of one camera in the vehicle file (default: the first)"
	return command
}

func addAgentTalkRows(table textTable, status control.Status) {
	if status.Speaker != "" {
		table.addRow("Talking", status.Speaker)
	}
	if len(status.Alerts) > 0 {
		alert := status.Alerts[len(status.Alerts)-1]
		table.addRow("Last alert", joinConditions([]string{formatTimestamp(alert.RaisedAt), string(alert.State), "by " + alert.AcknowledgedBy},
			true, true, alert.AcknowledgedBy != ""))
	}
}
