package main

import (
	"errors"
	"strings"
	"time"

	"github.com/spf13/cobra"

	"example.com/fieldcam/client"
	"example.com/fieldcam/internal/timetext"
)

func init() {
	rootCommand.AddCommand(newCommandGroup("share", "Show cameras to someone who has no account",
		newShareCreateCommand(),
		newClientCommand("list [CAMERA]", "List share links", cobra.MaximumNArgs(1), listShareLinks),
		newClientCommand("revoke ID", "End a share link and its open streams", cobra.ExactArgs(1), func(in invocation) error {
			link, err := in.client.RevokeShareLink(in.ctx, in.arguments[0])
			return in.printConfirmation(err, "Revoked share link %s.", link.ID)
		}),
	), newCommandGroup("origin", "Manage the web origins that may call the API and embed share links",
		newClientCommand("add ORIGIN", "List an origin, such as https://cad.example", cobra.ExactArgs(1), func(in invocation) error {
			origin, err := in.client.AddOrigin(in.ctx, in.arguments[0])
			return in.printConfirmation(err, "Added origin %s.", origin.Origin)
		}),
		newClientCommand("list", "List origins", cobra.NoArgs, listOrigins),
		newClientCommand("remove ORIGIN", "Refuse the further requests of an origin's pages", cobra.ExactArgs(1), func(in invocation) error {
			return in.printConfirmation(in.client.RemoveOrigin(in.ctx, in.arguments[0]), "Removed origin %s.", in.arguments[0])
		}),
	))
}

func newShareCreateCommand() *cobra.Command {
	var request client.NewShareLink
	var lifetime time.Duration
	var hasPasscode bool
	const summary = "Create a share link, live only by default, and print it once"
	command := newClientCommand("create CAMERA...", summary, cobra.MinimumNArgs(1), runOnCameras(func(in invocation, ids []client.CameraID) (err error) {
		if request.Period.Start == 0 && request.Period.End != 0 {
			return errors.New("--end needs --start")
		}
		if hasPasscode {
			if request.Passcode, err = readPassword(in.Command, "Passcode"); err != nil {
				return err
			}
		}
		if request.Cameras = ids; in.Flags().Changed("expires-in") {
			request.ExpiresAt = client.NewTimestamp(time.Now().Add(lifetime))
		}
		if request.Period.Start != 0 && request.Period.End == 0 {
			request.Period.End = client.NewTimestamp(time.Now())
		}
		link, err := in.client.CreateShareLink(in.ctx, request)
		if err != nil {
			return err
		}
		return in.printResult(link, func(table textTable) {
			table.addRow("ID:", link.ID)
			table.addRow("Cameras:", strings.Join(link.CameraNames, ", "))
			table.addRow("Shows:", formatSharedContent(link))
			table.addRow("Expires:", formatTimestamp(link.ExpiresAt))
			table.addRow("Link:", link.URL)
		})
	}))
	flags := command.Flags()
	flags.StringVar(&request.Title, "title", "", "the page's title, which is the only text that a guest sees")
	addDurationFlag(command, &lifetime, "expires-in", "lifetime, a `duration` of up to 30d")
	addTimeFlag(command, &request.ExpiresAt, timetext.ParseTime, "expires-at", "the `time` at which the link ends")
	addTimeFlag(command, &request.Period.Start, timetext.ParseStart, "start", "also share the recording from this `time`: "+timetext.Examples)
	addEndFlag(command, &request.Period.Start, &request.Period.End, "end", "end `time` of the shared recording (default now)")
	flags.BoolVar(&request.OmitLive, "omit-live", false, "share only the recording")
	flags.BoolVar(&request.Audio, "audio", false, "also share the cameras' sound")
	flags.BoolVar(&hasPasscode, "passcode", false, "ask for a passcode that guests must enter, or read it from standard input")
	command.MarkFlagsOneRequired("expires-in", "expires-at")
	command.MarkFlagsMutuallyExclusive("expires-in", "expires-at")
	return command
}

func formatSharedContent(link client.ShareLink) string {
	recording := "recording " + formatTimestamp(link.Period.Start) + " to " + formatTimestamp(link.Period.End)
	return joinConditions([]string{"live", recording, "sound"}, !link.OmitLive, link.Period.End != 0, link.Audio)
}

func listShareLinks(in invocation) error {
	ids, err := in.resolveCameras(in.arguments...)
	if err != nil {
		return err
	}
	links, err := in.client.ListShareLinks(in.ctx, append(ids, 0)[0])
	if err != nil {
		return err
	}
	return in.printResult(links, func(table textTable) {
		table.addRow("ID", "STATE", "TITLE", "CAMERAS", "SHOWS", "EXPIRES", "CREATED BY", "NOTES")
		for _, link := range links {
			table.addRow(link.ID, link.State, link.Title, strings.Join(link.CameraNames, ", "), formatSharedContent(link), formatTimestamp(link.ExpiresAt),
				link.CreatedBy, joinConditions([]string{"passcode", "revoked by " + link.RevokedBy}, link.HasPasscode, link.RevokedAt != 0))
		}
	})
}

func listOrigins(in invocation) error {
	origins, err := in.client.ListOrigins(in.ctx)
	if err != nil {
		return err
	}
	return in.printResult(origins, func(table textTable) {
		table.addRow("ORIGIN", "CREATED", "CREATED BY")
		for _, origin := range origins {
			table.addRow(origin.Origin, formatTimestamp(origin.CreatedAt), origin.CreatedBy)
		}
	})
}
