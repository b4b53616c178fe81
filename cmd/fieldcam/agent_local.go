//go:build linux

package main

import (
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"strings"
	"sync"

	"github.com/spf13/cobra"

	"example.com/fieldcam/internal/agent/control"
	"example.com/fieldcam/internal/media"
)

func newAgentLocalCommands() []*cobra.Command {
	status := newAgentLocalCommand("status", "Show the connection, the modems and the backlog of the agent on this device",
		printAgentStatuses)
	status.Args = cobra.NoArgs
	status.Flags().BoolVar(&clientFlags.json, "json", false, "print one JSON object for each camera instead of a table")
	return append(newAgentTalkCommands(),
		status,
		newAgentMarkerCommand(media.MarkerAlert, "Raise an alert on the consoles, as an emergency button does"),
		newAgentMarkerCommand(media.MarkerBookmark, "Bookmark this moment of the recording"),
	)
}

// newAgentLocalCommand returns a command that calls run with the sockets of the selected cameras of this device.
func newAgentLocalCommand(use, short string, run func(in invocation, socketPaths []string) error) *cobra.Command {
	var spoolDirectory, socketPath, cameraName string
	command := &cobra.Command{Use: use, Short: short}
	command.RunE = func(command *cobra.Command, arguments []string) (err error) {
		paths := []string{socketPath}
		if socketPath == "" {
			paths, err = findSockets(control.FindSocketDirectory(spoolDirectory), cameraName)
		}
		if err != nil {
			return err
		}
		return run(invocation{Command: command, ctx: command.Context(), arguments: arguments}, paths)
	}
	addSpoolDirectoryFlag(command, &spoolDirectory)
	command.Flags().StringVar(&socketPath, "control-socket", "", "`path` of the camera's socket, if it is not in the spool directory")
	command.Flags().StringVar(&cameraName, "camera", "", "`name` of one camera in the vehicle file (default: all)")
	command.MarkFlagsMutuallyExclusive("control-socket", "camera")
	return command
}

// findSockets returns the socket of the camera called cameraName in any letter case, or of all cameras if it is empty.
func findSockets(spoolDirectory, cameraName string) (paths []string, err error) {
	names, _ := fs.Glob(os.DirFS(spoolDirectory), control.SocketPath("", "*")) // It fails only for a malformed pattern.
	if len(names) == 0 {                                                       // The connection's error then gives the cause.
		return []string{control.SocketPath(spoolDirectory, cameraName)}, nil
	}
	for _, name := range names {
		if cameraName == "" || strings.EqualFold(name, control.SocketPath("", cameraName)) {
			paths = append(paths, filepath.Join(spoolDirectory, name))
		}
	}
	if len(paths) == 0 {
		return nil, fmt.Errorf("--camera %q matches none of the sockets in %q: %s", cameraName, spoolDirectory, strings.Join(names, ", "))
	}
	return paths, nil
}

// newAgentMarkerCommand posts to all sockets at once, since each waits for its disk or the cluster.
func newAgentMarkerCommand(kind media.MarkerKind, short string) *cobra.Command {
	return newAgentLocalCommand(string(kind)+" [TEXT]", short, func(in invocation, socketPaths []string) error {
		marker := media.Marker{Kind: kind, Text: strings.Join(in.arguments, " "), PressID: media.NewPressID()}
		errs := make([]error, len(socketPaths))
		var requests sync.WaitGroup
		for index, path := range socketPaths {
			requests.Go(func() { errs[index] = control.SendMarker(in.ctx, path, marker) })
		}
		requests.Wait()
		return errors.Join(errs...)
	})
}

func printAgentStatuses(in invocation, socketPaths []string) (err error) {
	for _, path := range socketPaths {
		err = errors.Join(err, printAgentStatus(in, path))
	}
	return err
}

func printAgentStatus(in invocation, socketPath string) error {
	status, err := control.FetchStatus(in.ctx, socketPath)
	if err != nil {
		return err
	}
	return in.printResult(status, func(table textTable) {
		addAgentStatusRows(table, status)
		addAgentModemRows(table, status)
		if status.Name != "" {
			table.addRow()
		}
	})
}

func addAgentStatusRows(table textTable, status control.Status) {
	table.addRow("Camera", strings.TrimSpace(fmt.Sprint(status.Camera, " ", status.Name)))
	table.addRow("State", joinConditions(
		[]string{"connected", "offline", status.Refusal, "provisional", "no video", "low rate", "spool full", status.SpoolError},
		status.Connected, !status.Connected, status.Refusal != "", status.Provisional,
		!status.ReceivingVideo, status.LowRate, status.SpoolFull, status.SpoolError != ""))
	if status.SourceError != "" {
		table.addRow("Source", status.SourceError)
	}
	if status.LowSourceError != "" {
		table.addRow("Low source", status.LowSourceError)
	}
	if status.AudioError != "" {
		table.addRow("Audio", status.AudioError)
	}
	table.addRow("Bitrate target", fmt.Sprintf("%d kbit/s", status.BitrateTargetKbps))
	table.addRow("Backlog", fmt.Sprintf("%s in %d frames; %d withheld, %d refused, %d lost",
		formatByteCount(int64(status.BacklogBytes)), status.BacklogFrames, status.WithheldFrames, status.RefusedFrames, status.LostFrames))
	table.addRow("Spool", formatByteCount(status.SpoolBytes)+" of "+formatByteCount(status.SpoolLimitBytes))
	addAgentUploadRows(table, status.UploadState)
	addAgentTalkRows(table, status)
	for _, orphan := range status.OrphanedSpools {
		table.addRow("Not uploading", fmt.Sprintf("%s of %s, which is not configured; run fieldcam agent --upload-only --spool-dir %q with its key",
			formatByteCount(orphan.BacklogBytes), orphan.Camera, orphan.Directory))
	}
}

func addAgentUploadRows(table textTable, upload control.UploadState) {
	if upload.Deferral != "" {
		table.addRow("Upload", joinConditions(
			[]string{"on demand by " + upload.Deferral, "idle", "uploading anyway: " + upload.Override}, true, upload.IsIdle, upload.Override != ""))
	}
	if upload.RequestedBytes > 0 {
		table.addRow("Requested", formatByteCount(upload.RequestedBytes)+" left")
	}
	for _, budget := range upload.Budgets {
		table.addRow("Budget of "+budget.Name, formatByteCount(budget.UsedBytes)+" of "+formatByteCount(budget.LimitBytes)+" this month")
	}
}

func addAgentModemRows(table textTable, status control.Status) {
	table.addRow()
	table.addRow("MODEM", "STATE", "TRANSPORT", "RATE KBIT/S", "ESTIMATE KBIT/S", "RTT MS", "LOSS")
	for _, modem := range status.Modems {
		state := strings.TrimSuffix(modem.State+": "+status.SendErrors[modem.Name], ": ")
		table.addRow(modem.Name, state, modem.Transport, modem.RateKbps, modem.EstimateKbps, modem.RTTMs, fmt.Sprintf("%.1f%%", 100*modem.Loss))
	}
}
