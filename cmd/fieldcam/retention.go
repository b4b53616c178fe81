package main

import (
	"fmt"
	"slices"
	"strings"
	"time"

	"github.com/spf13/cobra"

	"example.com/fieldcam/client"
	"example.com/fieldcam/internal/textmatch"
	"example.com/fieldcam/internal/timetext"
)

const unlimitedRetention = "forever"

func init() {
	rootCommand.AddCommand(
		newCommandGroup("retention", "Show and set how long each camera group's footage is kept",
			newClientCommand("list", "List camera groups and their retention periods", cobra.NoArgs, listRetention),
			newDeletingCommand("confirm", "Resume deletion after a restore or a step of cluster time", cobra.NoArgs, confirmRetention),
			newDeletingCommand("set GROUP PERIOD", `Delete a group's footage after PERIOD, such as 72h or "7 years"; "forever" keeps all`,
				cobra.ExactArgs(2), setRetention),
		),
		newCommandGroup("hold", "Manage legal holds, whose footage outlasts retention",
			newHoldAddCommand(),
			newHoldListCommand(),
			newDeletingCommand("release HOLD_ID", "Release a hold; footage past retention is then deleted", cobra.ExactArgs(1),
				func(in invocation, options ...client.DeletionOption) error {
					return in.printConfirmation(in.client.ReleaseHold(in.ctx, in.arguments[0], options...), "Released hold %s.", in.arguments[0])
				}),
		),
	)
}

func listRetention(in invocation) error {
	groups, err := in.client.ListGroups(in.ctx)
	if err != nil {
		return err
	}
	return in.printResult(groups, func(table textTable) {
		table.addRow("GROUP", "CAMERAS", "RETENTION")
		for _, group := range groups {
			table.addRow(group.Name, group.CameraCount, formatRetention(time.Duration(group.RetentionSeconds)*time.Second))
		}
	})
}

func confirmRetention(in invocation, options ...client.DeletionOption) error {
	return in.printConfirmation(in.client.ConfirmRetention(in.ctx, options...), "Expired footage is deleted again from now on.")
}

func setRetention(in invocation, options ...client.DeletionOption) error {
	group := in.arguments[0]
	period, err := timetext.ParseRetention(in.arguments[1])
	if err != nil {
		return fmt.Errorf("period %w", err)
	}
	return in.printConfirmation(in.client.SetRetention(in.ctx, group, period, options...), "Retention of group %s: %s.", group, formatRetention(period))
}

func formatRetention(period time.Duration) string {
	if period == 0 {
		return unlimitedRetention
	}
	return timetext.FormatRetention(period)
}

func newHoldAddCommand() *cobra.Command {
	var request client.NewHold
	const summary = "Place a legal hold on a period of footage"
	command := newClientCommand("add CAMERA...", summary, cobra.MinimumNArgs(1),
		runOnCameras(func(in invocation, ids []client.CameraID) error {
			request.Cameras = ids
			hold, err := in.client.AddHold(in.ctx, request)
			if err != nil {
				return err
			}
			defer warnOfMissingVideo(in, ids, request.TimeRange)
			if hold.ExpiredBefore != 0 {
				defer in.PrintErrf("Warning: footage before %s is past its retention period. The hold cannot restore what is already deleted.\n",
					formatTimestamp(hold.ExpiredBefore))
			}
			return in.printResult(hold, func(table textTable) { addHoldRows(table, hold) })
		}))
	command.Flags().StringVar(&request.CaseNumber, "case", "", "case `number`")
	command.Flags().StringVar(&request.Note, "note", "", "`text` that describes the hold")
	cobra.CheckErr(command.MarkFlagRequired("case"))
	return addPeriodFlags(command, &request.TimeRange)
}

func newHoldListCommand() *cobra.Command {
	var cameras []string
	command := newClientCommand("list [CASE]", "List all holds, or those of one case number", cobra.MaximumNArgs(1),
		func(in invocation) error { return listHolds(in, cameras) })
	command.Flags().StringArrayVar(&cameras, "camera", nil, "only holds on this `camera`; repeat it for any of several")
	return command
}

func listHolds(in invocation, cameras []string) error {
	ids, err := in.resolveCameras(cameras...)
	if err != nil {
		return err
	}
	isSelected := func(id client.CameraID) bool { return len(ids) == 0 || slices.Contains(ids, id) }
	holds, err := in.client.ListHolds(in.ctx)
	if err != nil {
		return err
	}
	matches := []client.Hold{}
	for _, hold := range holds {
		hasCase := len(in.arguments) == 0 || textmatch.Fold(hold.CaseNumber) == textmatch.Fold(in.arguments[0])
		if hasCase && slices.ContainsFunc(hold.Cameras, isSelected) {
			matches = append(matches, hold)
		}
	}
	return in.printResult(matches, func(table textTable) { addHoldRows(table, matches...) })
}

func addHoldRows(table textTable, holds ...client.Hold) {
	table.addRow("ID", "CASE", "START", "END", "CREATED BY", "CAMERAS", "NOTE")
	for _, hold := range holds {
		names := slices.Clone(hold.CameraNames)
		for index, formerNames := range hold.FormerCameraNames {
			names[index] = appendFormerNames(names[index], formerNames...)
		}
		cameras := strings.Join(names, ", ")
		if hold.Partial {
			cameras += ", and cameras of other groups"
		}
		table.addRow(hold.ID, hold.CaseNumber, formatTimestamp(hold.Start), formatTimestamp(hold.End), hold.CreatedBy, cameras, hold.Note)
	}
}
