package main

import (
	"cmp"

	"github.com/spf13/cobra"

	"example.com/fieldcam/client"
	"example.com/fieldcam/internal/timetext"
)

func init() { rootCommand.AddCommand(newAuditCommand()) }

func newAuditCommand() *cobra.Command {
	var (
		filter  client.AuditFilter
		limit   int
		csvPath string
	)
	const summary = "Search the audit log, newest first, or export it as CSV; CAMERA may be a former name"
	command := newClientCommand("audit [CAMERA]", summary, cobra.MaximumNArgs(1), func(in invocation) error {
		if reference := cmp.Or(in.arguments...); parseCameraID(reference) != 0 {
			filter.Camera = parseCameraID(reference)
		} else {
			filter.CameraName = reference
		}
		if csvPath != "" {
			_, err := saveDownload(in, csvPath, func() (*client.Download, error) { return in.client.ExportAudit(in.ctx, filter) })
			return err
		}
		page, err := in.client.SearchAudit(in.ctx, filter, "", limit)
		if err != nil {
			return err
		}
		defer in.warnOfUnreachableNodes(page.UnreachableNodes)
		if page.Next != "" {
			defer in.PrintErrln("Older events may match too: raise --limit, set --until, or use --csv.")
		}
		return in.printResult(page.Events, func(table textTable) {
			table.addRow("TIME", "UNTIL", "ACTOR", "ACTION", "CAMERA", "GROUP", "SOURCE", "DETAIL")
			for _, event := range page.Events {
				table.addRow(formatTimestamp(event.Time), formatViewingEnd(event), event.Actor, event.Action,
					event.CameraName, event.Group, event.Source, event.Detail)
			}
		})
	})
	flags := command.Flags()
	addTimeFlag(command, &filter.Since, timetext.ParseStart, "since", "only events from this `time`: "+timetext.Examples)
	addEndFlag(command, &filter.Since, &filter.Until, "until", "only events before this `time`")
	flags.StringVar(&filter.Actor, "actor", "", "only this user `name`, or token:NAME")
	flags.StringVar(&filter.Action, "action", "", "only this `action`, such as footage.export")
	flags.StringVar(&filter.Text, "text", "", "only events that contain `text`, such as a case number")
	flags.IntVar(&limit, "limit", 100, "print at most `count` events")
	flags.StringVar(&csvPath, "csv", "", "write all matching events to a new CSV `file`, or - for standard output")
	return command
}

func formatViewingEnd(event client.AuditEvent) string {
	if event.Unfinished {
		return formatTimestamp(event.Until) + " or later"
	}
	return formatTimestamp(event.Until)
}
