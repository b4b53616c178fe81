package main

import (
	"math"

	"github.com/spf13/cobra"

	"example.com/fieldcam/client"
	"example.com/fieldcam/internal/timetext"
)

func init() {
	rootCommand.AddCommand(newCommandGroup("caller", "Take video from a caller's phone",
		newCallerLinkCommand(),
		newClientCommand("end CAMERA", "End a caller's link and its video, and keep the footage", cobra.ExactArgs(1), endCallerLink),
	))
}

func newCallerLinkCommand() *cobra.Command {
	var request client.CallerLinkRequest
	const summary = "Add a camera for a caller, and print the link that the caller opens"
	command := newClientCommand("link [LABEL]", summary, cobra.MaximumNArgs(1), func(in invocation) error {
		if len(in.arguments) > 0 {
			request.Label = in.arguments[0]
		}
		link, err := in.client.CreateCallerLink(in.ctx, request)
		if err != nil {
			return err
		}
		return in.printResult(link, func(table textTable) {
			table.addRow("Camera:", link.Name)
			table.addRow("Group:", link.Group)
			table.addRow("Expires:", formatTimestamp(link.ExpiresAt))
			table.addRow("Link:", link.URL)
		})
	})
	command.Flags().StringVar(&request.Group, "group", "", `the camera group, which decides who sees the caller (default "callers", or your first group)`)
	command.Flags().Func("expires-in", "lifetime, a `duration` of up to 24h (default 2h)", func(text string) error {
		lifetime, err := timetext.ParseDuration(text)
		request.LifetimeSeconds = max(1, int(math.Ceil(lifetime.Seconds())))
		return err
	})
	return command
}

func endCallerLink(in invocation) error {
	ids, err := in.resolveCameras(in.arguments[0])
	if err != nil {
		return err
	}
	camera, err := in.client.EndCallerLink(in.ctx, ids[0])
	return in.printConfirmation(err, "Ended the link of %s.", camera.Name)
}
