package main

import (
	"strings"

	"github.com/spf13/cobra"

	"example.com/fieldcam/client"
	"example.com/fieldcam/internal/timetext"
)

func newEventLogCommand() *cobra.Command {
	var (
		filter client.IncidentFilter
		before string
		limit  int
	)
	const summary = "Search the alerts and bookmarks of all your cameras, newest first"
	command := newClientCommand("log [CAMERA...]", summary, cobra.ArbitraryArgs, runOnCameras(func(in invocation, ids []client.CameraID) error {
		filter.Cameras = ids
		page, err := in.client.SearchIncidentLog(in.ctx, filter, before, limit)
		if err != nil {
			return err
		}
		defer in.warnOfUnreachableNodes(page.UnreachableNodes)
		if page.Indexing {
			defer in.PrintErrln("The result may be incomplete: the node is still indexing the events from before its upgrade.")
		}
		if page.Next != "" {
			defer in.PrintErrln("For older events, add: --before", page.Next)
		}
		return in.printResult(page.Events, func(table textTable) { addIncidentRows(table, page.Events) })
	}))
	command.Example = `  fieldcam event log --text "shots fired" --since yesterday`
	addTimeFlag(command, &filter.Since, timetext.ParseStart, "since", "only events from this `time`: "+timetext.Examples)
	addEndFlag(command, &filter.Since, &filter.Until, "until", "only events before this `time`")
	addChoiceFlag(command, &filter.Kind, "kind", "only this `kind`", string(client.EventAlert), string(client.EventBookmark))
	flags := command.Flags()
	flags.StringVar(&filter.Text, "text", "", "only events with all these `words` in their text, camera name or author")
	flags.IntVar(&limit, "limit", 100, "print at most `count` events, up to 1000")
	flags.StringVar(&before, "before", "", "continue an earlier search at the `cursor` that it printed")
	return command
}

func appendFormerNames(name string, formerNames ...string) string {
	if len(formerNames) == 0 {
		return name
	}
	return name + " (formerly " + strings.Join(formerNames, "; ") + ")"
}

func addIncidentRows(table textTable, events []client.IncidentEvent) {
	table.addRow("ID", "TIME", "CAMERA", "KIND", "BY", "ACKNOWLEDGED BY", "ACKNOWLEDGED AT", "FOOTAGE", "TEXT")
	for _, event := range events {
		footage := joinConditions([]string{"expired", "held for " + strings.Join(event.HoldCases, ", ")},
			event.FootageExpired, len(event.HoldCases) > 0)
		name := event.CameraName
		if event.CurrentCameraName != "" {
			name = appendFormerNames(event.CurrentCameraName, name)
		}
		table.addRow(event.ID, formatTimestamp(event.Time), name, event.Kind, event.CreatedBy,
			event.AcknowledgedBy, formatTimestamp(event.AcknowledgedAt), footage, event.Text)
	}
}
