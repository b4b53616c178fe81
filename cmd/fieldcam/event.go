package main

import (
	"cmp"
	"errors"
	"iter"

	"github.com/spf13/cobra"

	"example.com/fieldcam/client"
	"example.com/fieldcam/internal/timetext"
)

func init() {
	rootCommand.AddCommand(newCommandGroup("event", "Raise, list and acknowledge alerts, and add bookmarks",
		newEventAddCommand(client.EventAlert, "Raise an alert on every console that may see the camera"),
		newEventAddCommand(client.EventBookmark, "Mark a moment on a camera's timeline"),
		newEventListCommand(),
		newEventLogCommand(),
		newClientCommand("open", "List the alerts that nobody has acknowledged", cobra.NoArgs, listOpenAlerts),
		newClientCommand("acknowledge CAMERA EVENT_ID", "Acknowledge an alert", cobra.ExactArgs(2), runOnCamera(acknowledgeAlert)),
	))
}

func newEventAddCommand(kind client.EventKind, summary string) *cobra.Command {
	request := client.NewEvent{Kind: kind}
	addEvent := func(in invocation, id client.CameraID) error {
		if request.Time == 0 && in.Flags().Changed("time") { // The API takes a zero time for the present.
			return errors.New("--time must be after 1970-01-01T00:00:00Z")
		}
		request.Text = cmp.Or(in.arguments[1:]...)
		event, err := in.client.AddEvent(in.ctx, id, request)
		if err != nil {
			return err
		}
		return in.printResult(event, func(table textTable) { addEventRows(table, event) })
	}
	command := newClientCommand(string(kind)+" CAMERA [TEXT]", summary, cobra.RangeArgs(1, 2), runOnCamera(addEvent))
	addTimeFlag(command, &request.Time, timetext.ParseStart, "time", "the marked `time` (default now)")
	return command
}

func newEventListCommand() *cobra.Command {
	var period client.TimeRange
	listEvents := func(in invocation, id client.CameraID) error {
		list, err := in.client.ListEvents(in.ctx, id, period)
		if err != nil {
			return err
		}
		defer in.warnOfUnreachableNodes(list.UnreachableNodes)
		if list.Truncated {
			defer in.PrintErrln("The period has further events: set a later --start.")
		}
		return in.printResult(list.Events, func(table textTable) { addEventRows(table, list.Events...) })
	}
	command := newClientCommand("list CAMERA", "List a camera's alerts and bookmarks", cobra.ExactArgs(1), runOnCamera(listEvents))
	return addPeriodFlags(command, &period)
}

func listOpenAlerts(in invocation) error {
	next, stop := iter.Pull2(in.client.FollowAlerts(in.ctx))
	defer stop()
	update, err, _ := next()
	if err != nil {
		return err
	}
	return in.printResult(append([]client.Event{}, update.Opened...), func(table textTable) { addEventRows(table, update.Opened...) })
}

func acknowledgeAlert(in invocation, id client.CameraID) error {
	return in.printConfirmation(in.client.AcknowledgeAlert(in.ctx, id, in.arguments[1]), "Acknowledged alert %s.", in.arguments[1])
}

func addEventRows(table textTable, events ...client.Event) {
	table.addRow("ID", "TIME", "CAMERA", "KIND", "BY", "ACKNOWLEDGED BY", "TEXT")
	for _, event := range events {
		table.addRow(event.ID, formatTimestamp(event.Time), event.CameraName, event.Kind, event.CreatedBy, event.AcknowledgedBy, event.Text)
	}
}
