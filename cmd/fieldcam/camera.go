package main

import (
	"cmp"
	"errors"
	"fmt"
	"strconv"
	"strings"

	"github.com/spf13/cobra"

	"example.com/fieldcam/client"
)

func init() {
	rootCommand.AddCommand(newCommandGroup("camera", "Register, list and change cameras; CAMERA is a name, id:NUMBER or external:ID",
		newCameraAddCommand(), newCameraImportCommand(), newCameraListCommand(), newReissueKeysCommand(),
		newCameraRevokeCommand(), newCameraApproveDeviceCommand(), newCameraSetSourceCommand(),
		newClientCommand("show CAMERA", "Show a camera's state, backlog and modems", cobra.ExactArgs(1), runOnCamera(showCamera)),
		newClientCommand("rename CAMERA NAME", "Rename a camera", cobra.ExactArgs(2),
			runOnCamera(func(in invocation, id client.CameraID) error {
				return updateCamera(in, id, client.CameraUpdate{Name: in.arguments[1]})
			})),
		newClientCommand("move CAMERA GROUP", "Move a camera to another group", cobra.ExactArgs(2),
			runOnCamera(func(in invocation, id client.CameraID) error {
				return updateCamera(in, id, client.CameraUpdate{Group: in.arguments[1]})
			})),
		newClientCommand("set-external-id CAMERA ID", `Set a camera's ID in another system, or remove it with ""`, cobra.ExactArgs(2),
			runOnCamera(func(in invocation, id client.CameraID) error {
				return updateCamera(in, id, client.CameraUpdate{ExternalID: &in.arguments[1]})
			})),
		newClientCommand("delete CAMERA...", "Delete cameras that are revoked or never connected and have no footage",
			cobra.MinimumNArgs(1), runOnCameras(func(in invocation, ids []client.CameraID) error {
				return in.printConfirmation(in.client.DeleteCameras(in.ctx, ids...), "Deleted cameras: %d.", len(ids))
			})),
		newClientCommand("rotate CAMERA...", "Replace stream keys or push URLs, revoked or not, and print the new ones", cobra.MinimumNArgs(1),
			runOnCameras(rotateKeys)),
		newClientCommand("approve-footage CAMERA", "Accept what a camera captured while its key was revoked", cobra.ExactArgs(1),
			runOnCamera(func(in invocation, id client.CameraID) error {
				return in.printConfirmation(in.client.ApproveFootage(in.ctx, id), "Approved the withheld footage of %s.", in.arguments[0])
			})),
	))
}

func newCameraListCommand() *cobra.Command {
	var filter client.CameraFilter
	command := newClientCommand("list", "List cameras", cobra.NoArgs, func(in invocation) error {
		return printCameraList(in, filter, addCameraRows)
	})
	addCameraFilterFlags(command, &filter)
	addChoiceFlag(command, &filter.Sort, "sort", "sort by `field`", "name", "id", "last_contact", "backlog")
	command.Flags().IntVar(&filter.Limit, "limit", 0, "list at most `count` cameras")
	return command
}

func printCameraList(in invocation, filter client.CameraFilter, addRows func(textTable, ...client.Camera)) error {
	list, err := in.client.ListCameras(in.ctx, filter)
	if err != nil {
		return err
	}
	if list.Partial {
		fmt.Fprintln(in.ErrOrStderr(), "Warning: the node reaches no index node, so it has only its own cameras' statuses.")
	}
	return in.printResult(list.Cameras, func(table textTable) { addRows(table, list.Cameras...) })
}

func addCameraFilterFlags(command *cobra.Command, filter *client.CameraFilter) {
	flags := command.Flags()
	flags.StringVar(&filter.Search, "search", "", "only names, groups or external IDs that contain `text`")
	flags.StringVar(&filter.Group, "group", "", "only this `group`")
	addChoiceFlag(command, &filter.State, "state", "only this `state`",
		"live", "standby", "weak_link", "rate_limited", "no_video", "unknown", "offline", "never_connected", "revoked", "ended")
	addDurationFlag(command, &filter.SilentFor, "silent-for", "only cameras with no contact for this `duration`, such as 10m or 7d")
	flags.Int64Var(&filter.MinBacklogBytes, "min-backlog-bytes", 0, "only cameras with at least this many `bytes` to upload")
	flags.BoolVar(&filter.SpoolFull, "spool-full", false, "only cameras whose spool is full")
	flags.BoolVar(&filter.NeedsApproval, "needs-approval", false, "only cameras with a provisional device or withheld footage")
	flags.StringVar(&filter.AgentVersion, "agent-version", "", "only agents of this `version`, or with a leading ! of any other")
	flags.BoolFunc("has-error", "only cameras whose agent reports an error, or with =false only the others", func(text string) error {
		hasError, err := strconv.ParseBool(text)
		filter.HasError = &hasError
		return err
	})
	flags.StringVar(&filter.Error, "error", "", "only cameras whose agent reports an error that contains `text`")
	addChoiceFlag(command, &filter.Management, "management", "only agents whose remote management is in this `state`", "supported", "unsupported", "gateway")
	flags.StringVar(&filter.Settings, "settings", "", "only cameras whose remote settings are in these `states`, such as pending,undone")
}

func addCameraRows(table textTable, cameras ...client.Camera) {
	table.addRow("ID", "NAME", "GROUP", "STATE", "LAST CONTACT", "BACKLOG", "NOTES")
	for _, camera := range cameras {
		table.addRow(camera.ID, camera.Name, camera.Group, camera.State,
			formatTimestamp(camera.LastContact), formatReported(camera, formatByteCount(camera.BacklogBytes)), formatCameraNotes(camera))
	}
}

// formatReported formats a value that only the camera knows, and that is current only while it is connected.
func formatReported(camera client.Camera, value any) string {
	switch {
	case camera.State.IsConnected() || camera.BacklogOrphanedOn != 0:
		return fmt.Sprint(value)
	case camera.LastContact == 0:
		return "unknown"
	}
	return fmt.Sprint(value, " at last contact")
}

var overrideLabels = map[string]string{
	"upload_within": "footage is older than its limit", "spool_half_full": "the spool is half full",
	"disk_failing": "the disk is failing", "upload_only": "the agent has no source and only uploads",
}

func formatCameraNotes(camera client.Camera) string {
	var notes []string
	addNote := func(applies bool, note string) {
		if applies {
			notes = append(notes, note)
		}
	}
	addNote(camera.ExternalID != "", "external ID "+camera.ExternalID)
	addNote(camera.SpoolFull, "spool full")
	addNote(camera.UploadDeferred != "" && camera.BacklogBytes > 0, formatByteCount(camera.BacklogBytes)+" only on the camera (one copy)")
	addNote(camera.UploadOverride != "", "uploads despite its policy: "+overrideLabels[camera.UploadOverride])
	addNote(camera.PolicyUnsupported, "the agent is too old for its upload policy")
	addNote(len(camera.ModemsOverBudget) > 0, "past the monthly budget: "+strings.Join(camera.ModemsOverBudget, " "))
	addNote(camera.BacklogOrphanedOn != 0, fmt.Sprintf("backlog left on the device of camera %d", camera.BacklogOrphanedOn))
	addNote(len(camera.ProvisionalDevices) > 0, "provisional device")
	addNote(len(camera.Withheld) > 0, "withheld footage")
	addNote(camera.AwaitingApproval, "refused until approved, because nodes are unreachable")
	addNote(camera.AwaitingKey, "waiting for its new key")
	addNote(camera.RateLimitKbps != 0, fmt.Sprintf("upload slowed to %d kbit/s for watched cameras", camera.RateLimitKbps))
	addNote(camera.SourceDelayUnknown && camera.State == client.CameraLive, "delay not known")
	addNote(camera.LowRate, "live at low quality")
	addNote(camera.SourceError != "", "source: "+camera.SourceError)
	addNote(camera.LowSourceError != "", "low-rate source: "+camera.LowSourceError)
	addNote(camera.AudioError != "", "audio: "+camera.AudioError)
	addNote(camera.SpoolError != "", "spool: "+camera.SpoolError)
	return strings.Join(notes, ", ")
}

func showCamera(in invocation, id client.CameraID) error {
	camera, err := in.client.GetCamera(in.ctx, id)
	if err != nil {
		return err
	}
	return in.printResult(camera, func(table textTable) {
		addCameraRows(table, camera.Camera)
		table.addRow()
		addSourceRows(table, camera)
		table.addRow("Agent version:", camera.AgentVersion)
		table.addRow("Upload policy:", cmp.Or(camera.UploadPolicy, "continuous"))
		table.addRow("Last video:", formatTimestamp(camera.LastVideo))
		table.addRow("Bitrate target:", formatReported(camera.Camera, fmt.Sprintf("%d kbit/s", camera.BitrateTargetKbps)))
		table.addRow("Lost frames:", formatReported(camera.Camera, camera.LostFrames))
		table.addRow("Refused frames:", formatReported(camera.Camera, camera.RefusedFrames))
		if camera.OwnerNode != 0 {
			ownership := fmt.Sprintf("epoch %d, owner node %d, replica node %d", camera.Epoch, camera.OwnerNode, camera.ReplicaNode)
			if camera.StandbyNode != 0 {
				ownership += fmt.Sprintf(", standby node %d", camera.StandbyNode)
			}
			table.addRow("Ownership:", ownership)
		}
		if camera.Position != nil {
			position := fmt.Sprintf("%.6f, %.6f", camera.Position.Latitude, camera.Position.Longitude)
			if camera.PositionLastKnown {
				position += ", last known at " + formatTimestamp(camera.PositionTime)
			}
			table.addRow("Position:", position)
		}
		if len(camera.ProvisionalDevices) > 0 {
			table.addRow("Provisional devices:", strings.Join(camera.ProvisionalDevices, ", "))
		}
		for _, period := range camera.Withheld {
			table.addRow("Withheld footage:", formatTimestamp(period.Start)+" to "+formatTimestamp(period.End))
		}
		table.addRow()
		addModemRows(table, camera.Modems)
	})
}

func addModemRows(table textTable, modems []client.Modem) {
	table.addRow("MODEM", "STATE", "TRANSPORT", "THIS MONTH", "RATE KBIT/S", "ESTIMATE KBIT/S", "RTT MS", "LOSS")
	for _, modem := range modems {
		usage := ""
		if modem.BudgetBytes > 0 {
			usage = formatByteCount(modem.MonthBytes) + " of " + formatByteCount(modem.BudgetBytes)
		}
		if modem.State == "down" {
			table.addRow(modem.Name, modem.State, "", usage, "", "", "", "")
			continue
		}
		table.addRow(modem.Name, modem.State, modem.Transport, usage, modem.RateKbps, modem.EstimateKbps, modem.RTTMs, fmt.Sprintf("%.1f%%", 100*modem.Loss))
	}
}

func updateCamera(in invocation, id client.CameraID, update client.CameraUpdate) error {
	if update == (client.CameraUpdate{}) { // The API leaves an empty field unchanged.
		return errors.New("the new name or group must not be empty")
	}
	camera, err := in.client.UpdateCamera(in.ctx, id, update)
	if err != nil {
		return err
	}
	return in.printResult(camera, func(table textTable) { addCameraRows(table, camera) })
}

func newCameraApproveDeviceCommand() *cobra.Command {
	var device string
	const summary = "Enroll a camera's provisional device instead of its earlier one"
	command := newClientCommand("approve-device CAMERA", summary, cobra.ExactArgs(1),
		runOnCamera(func(in invocation, id client.CameraID) error {
			return in.printConfirmation(in.client.ApproveDevice(in.ctx, id, device), "Approved the provisional device of %s.",
				in.arguments[0])
		}))
	command.Flags().StringVar(&device, "device", "", "device `ID` from \"camera show\", if the camera has several")
	return command
}
