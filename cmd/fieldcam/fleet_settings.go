package main

import (
	"bufio"
	"errors"
	"fmt"
	"slices"
	"strings"
	"time"

	"github.com/spf13/cobra"

	"example.com/fieldcam/client"
	"example.com/fieldcam/internal/wait"
)

const (
	// settingsPollInterval is the least pause between two lists of --wait.
	settingsPollInterval = time.Second
	// settingsProgressTimeout ends --wait if no agent reports a result. A failed trial takes up to 36 s, after up to 15 s for an agent that has just started.
	settingsProgressTimeout = time.Minute
)

// settingFlags has the name and the usage of each setting. Its flag has a hyphen for each underscore.
var settingFlags = [][2]string{
	{"source", "rtsp, rtsps, rtmp, srt or udp `URL`, or - to read the URL from standard input"},
	{"low_source", "`URL` of the camera's second stream, none, or - to read it from the next line of standard input"},
	{"no_audio", "do not record or send sound; --no-audio=false does"},
	{"source_delay", "longest `duration` from the capture of a picture to its arrival at the agent"},
	{"min_bitrate_kbps", "lowest bitrate `target` for the encoder"},
	{"max_bitrate_kbps", "highest bitrate `target` for the encoder"},
	{"modems", "`list` of the vehicle's interfaces, such as wwan0,wwan1:20GB,wlan0:unmetered, or none to follow the routing table"},
	{"spool_limit", "largest `size` of the vehicle's spool, such as 32GB"},
	{"dscp", "DSCP `number` of the vehicle's packets"},
	{"gpsd", "`address` of gpsd, such as localhost:2947, or none"},
}

var originLabels = map[string]string{
	"vehicle": "the vehicle", "locked": "the vehicle (locked)", "cluster": "the cluster", "other_camera": "another camera of the vehicle",
}

func init() {
	fleetCommand.AddCommand(newCommandGroup("settings", "Show and change the sources, modems, limits and delays of agents",
		newSettingsListCommand(),
		newClientCommand("show CAMERA", "Show a camera's desired settings and those in effect", cobra.ExactArgs(1), runOnCamera(showCameraSettings)),
		newSettingsSetCommand(),
		newSettingsChangeCommand("retry [CAMERA...]", "Make agents try their desired settings again",
			func(invocation, *client.SettingsChange) error { return nil }),
	))
}

func formatSettingFlag(name string) string { return strings.ReplaceAll(name, "_", "-") }

func newSettingsSetCommand() *cobra.Command {
	var resetNames []string
	command := newSettingsChangeCommand("set [CAMERA...]", "Change settings; an agent undoes a change that loses its connection or video",
		func(in invocation, change *client.SettingsChange) (err error) {
			if change.Set, err = readSettingFlags(in); err != nil {
				return err
			}
			for _, setting := range settingFlags {
				if _, isSet := change.Set[setting[0]]; !isSet && slices.Contains(resetNames, "all") {
					change.Reset = append(change.Reset, setting[0])
				}
			}
			for _, name := range resetNames {
				if name != "all" {
					change.Reset = append(change.Reset, strings.ReplaceAll(name, "-", "_"))
				}
			}
			if len(change.Set)+len(change.Reset) == 0 {
				return errors.New("nothing to change; give a setting such as --max-bitrate-kbps, or --reset")
			}
			return nil
		})
	command.Example = `  fieldcam fleet settings set "Unit 214" --source - --wait < url.txt
  fieldcam fleet settings set --group patrol --max-bitrate-kbps 2000 --reset modems`
	for _, setting := range settingFlags {
		if setting[0] == "no_audio" {
			command.Flags().Bool(formatSettingFlag(setting[0]), false, setting[1])
		} else {
			command.Flags().String(formatSettingFlag(setting[0]), "", setting[1])
		}
	}
	command.Flags().StringSliceVar(&resetNames, "reset", nil, "`name` of a setting that returns to the vehicle's own value, or all")
	return command
}

// readSettingFlags takes a URL from standard input, which keeps its password out of the process list and the shell's history.
func readSettingFlags(in invocation) (map[string]string, error) {
	values, input := map[string]string{}, bufio.NewScanner(in.InOrStdin())
	for _, setting := range settingFlags {
		flag := in.Flags().Lookup(formatSettingFlag(setting[0]))
		if !flag.Changed {
			continue
		}
		if values[setting[0]] = flag.Value.String(); flag.Value.String() == "-" && strings.HasSuffix(flag.Name, "source") {
			if !input.Scan() {
				return nil, errors.Join(fmt.Errorf("standard input has no URL for --%s", flag.Name), input.Err())
			}
			values[setting[0]] = strings.TrimSpace(input.Text())
		}
	}
	return values, nil
}

func newSettingsChangeCommand(use, short string, fillChange func(invocation, *client.SettingsChange) error) *cobra.Command {
	var selection *agentSelectionFlags
	var change client.SettingsChange
	var shouldWait bool
	command := newClientCommand(use, short, cobra.ArbitraryArgs, func(in invocation) (err error) {
		if err := fillChange(in, &change); err != nil {
			return err
		}
		if change.AgentSelection, err = selection.resolve(in, in.arguments); err != nil {
			return err
		}
		result, err := in.client.ChangeSettings(in.ctx, change)
		if err != nil {
			return err
		}
		for _, skipped := range result.Skipped {
			in.PrintErrf("Skipped %q: %s.\n", skipped.Name, skipped.Reason)
		}
		switch {
		case len(result.Changed) == 0:
			return errors.New("the selection has no camera whose agent can be managed")
		case shouldWait:
			return waitForSettings(in, result.Changed)
		}
		return in.printResult(result, func(table textTable) {
			table.addRow(fmt.Sprintf("Cameras with a new revision: %d. `fieldcam fleet settings list` shows what their agents have applied.", len(result.Changed)))
		})
	})
	selection = addAgentSelectionFlags(command)
	command.Flags().BoolVar(&change.Interrupt, "interrupt", false, "do not defer a change that interrupts video while the camera is watched or has an open alert")
	command.Flags().BoolVar(&shouldWait, "wait", false, "wait for the trials of the connected agents, and fail unless every camera has applied the change")
	return command
}

// waitForSettings also waits for a camera that goes offline meanwhile, whose agent may be about to undo the cause.
func waitForSettings(in invocation, changed []client.ChangedSettings) error {
	revisions, wasConnected := map[client.CameraID]uint32{}, map[client.CameraID]bool{}
	for _, camera := range changed {
		revisions[camera.ID] = camera.Revision
	}
	for leastOpenCount, progressAt := len(changed), time.Now(); ; {
		start := time.Now()
		list, err := in.client.ListSettingsStatuses(in.ctx)
		if err != nil {
			return fmt.Errorf("the change is stored, but its results cannot be read: %w", err)
		}
		// The node that answers may not have the change yet.
		cameras := slices.DeleteFunc(list.Cameras, func(camera client.Camera) bool {
			return revisions[camera.ID] == 0 || camera.Settings == nil || camera.Settings.DesiredRevision < revisions[camera.ID]
		})
		openCount := len(changed) - len(cameras)
		for _, camera := range cameras {
			wasConnected[camera.ID] = wasConnected[camera.ID] || camera.State.IsConnected() || camera.State == client.CameraUnknown
			if state := camera.Settings.State; state == client.SettingsTrial || state == client.SettingsPending && wasConnected[camera.ID] {
				openCount++
			}
		}
		if openCount < leastOpenCount {
			leastOpenCount, progressAt = openCount, start
		}
		if openCount == 0 || start.Sub(progressAt) > settingsProgressTimeout {
			return printSettingsResults(in, cameras, len(changed))
		}
		if err := wait.Sleep(in.ctx, max(settingsPollInterval, 4*time.Since(start))); err != nil {
			return err
		}
	}
}

func printSettingsResults(in invocation, cameras []client.Camera, changedCount int) error {
	others := slices.DeleteFunc(slices.Clone(cameras), func(camera client.Camera) bool { return camera.Settings.State == client.SettingsApplied })
	appliedCount := len(cameras) - len(others)
	err := in.printResult(cameras, func(table textTable) {
		if table.addRow(fmt.Sprintf("Applied by %d of %d cameras.", appliedCount, changedCount)); len(others) > 0 {
			table.addRow()
			addSettingsRows(table, others)
		}
	})
	if err == nil && appliedCount < changedCount {
		return fmt.Errorf("%d of %d cameras have not applied the whole change", changedCount-appliedCount, changedCount)
	}
	return err
}

func newSettingsListCommand() *cobra.Command {
	var filter client.CameraFilter
	command := newClientCommand("list", "List the desired and applied revisions of cameras", cobra.NoArgs, func(in invocation) error {
		list, err := in.client.ListCameras(in.ctx, filter)
		if err != nil {
			return err
		}
		return in.printResult(list.Cameras, func(table textTable) { addSettingsRows(table, list.Cameras) })
	})
	addCameraFilterFlags(command, &filter)
	return command
}

func addSettingsRows(table textTable, cameras []client.Camera) {
	table.addRow("CAMERA", "GROUP", "STATE", "DESIRED", "APPLIED", "SETTINGS", "DETAIL")
	for _, camera := range cameras {
		cells := []any{camera.Name, camera.Group, camera.State, "", "", "", ""}
		switch status := camera.Settings; {
		case camera.Management == client.ManagementUnsupported:
			cells[6] = "the agent is too old to be managed"
		case camera.Management == client.ManagementGateway:
			cells[6] = "a gateway's camera has no agent"
		case status != nil:
			cells = append(cells[:3], status.DesiredRevision, status.AppliedRevision, status.State, status.Detail)
		}
		table.addRow(cells...)
	}
}

func showCameraSettings(in invocation, id client.CameraID) error {
	shown, err := in.client.GetCameraSettings(in.ctx, id)
	if err != nil {
		return err
	}
	return in.printResult(shown, func(table textTable) {
		if status := shown.Status; status != nil {
			table.addRow("Desired revision", status.DesiredRevision)
			table.addRow("Applied revision", status.AppliedRevision)
			table.addRow("State", strings.TrimSuffix(fmt.Sprintf("%s: %s", status.State, status.Detail), ": "))
			table.addRow()
		}
		table.addRow("SETTING", "DESIRED", "IN EFFECT", "FROM")
		for _, setting := range shown.Settings {
			table.addRow(setting.Name, setting.Desired, setting.Effective, originLabels[setting.Origin])
		}
		if shown.AgentError != "" {
			table.addRow()
			table.addRow("The values in effect are unknown: " + shown.AgentError + ".")
		}
	})
}
