package main

import (
	"strings"

	"github.com/spf13/cobra"

	"example.com/fieldcam/client"
)

func init() { rootCommand.AddCommand(newAuditCommand()) }

func newAuditCommand() *cobra.Command {
	var (
		filter  client.AuditFilter
		limit   int
		csvPath string
	)
	command := newClientCommand("audit [CAMERA]", "Search the audit log, newest first, or export it as CSV", cobra.MaximumNArgs(1), func(in invocation) error {
		ids, err := in.resolveCameras(in.arguments...)
		if err != nil {
			return err
		}
		if len(ids) > 0 {
			filter.Camera = ids[0]
		}
		if csvPath != "" {
			_, err := saveDownload(in, csvPath, func() (*client.Download, error) { return in.client.ExportAudit(in.ctx, filter) })
			return err
		}
		page, err := in.client.SearchAudit(in.ctx, filter, "", limit)
		if err != nil {
			return err
		}
		if len(page.UnreachableNodes) > 0 {
			defer in.PrintErrf("The result may be incomplete: no answer from %s.\n", strings.Join(page.UnreachableNodes, ", "))
		}
		if page.Next != "" {
			defer in.PrintErrln("Older events may match too: raise --limit, set --until, or use --csv.")
		}
		return in.printResult(page.Events, func(table textTable) {
			table.addRow("TIME", "ACTOR", "ACTION", "CAMERA", "GROUP", "SOURCE", "DETAIL")
			for _, event := range page.Events {
				table.addRow(formatTimestamp(event.Time), event.Actor, event.Action, event.CameraName, event.Group, event.Source, event.Detail)
			}
		})
	})
	flags := command.Flags()
	addTimeFlag(command, &filter.Since, parseStartTime, "since", "only events from this `time`: "+timeExamples)
	addTimeFlag(command, &filter.Until, parseTimeArgument, "until", "only events before this `time`")
	flags.StringVar(&filter.Actor, "actor", "", "only this user `name`, or token:NAME")
	flags.StringVar(&filter.Action, "action", "", "only this `action`, such as footage.export")
	flags.StringVar(&filter.Text, "text", "", "only events that contain `text`, such as a case number")
	flags.IntVar(&limit, "limit", 100, "print at most `count` events")
	flags.StringVar(&csvPath, "csv", "", "write all matching events to a new CSV `file`, or - for standard output")
	return command
}
