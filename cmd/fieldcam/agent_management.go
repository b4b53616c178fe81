package main

import (
	"archive/zip"
	"errors"
	"fmt"
	"io"
	"path"
	"slices"

	"github.com/spf13/cobra"

	"example.com/fieldcam/client"
)

const defaultLogLines = 200

func init() {
	fleetCommand.AddCommand(newAgentListCommand(), newAgentLogCommand(), newSupportReportCommand(), newRotateAgentKeysCommand())
}

func newAgentListCommand() *cobra.Command {
	var filter client.CameraFilter
	command := newClientCommand("list", "List the cameras with their agents' versions and errors", cobra.NoArgs, func(in invocation) error {
		return printCameraList(in, filter, func(table textTable, cameras ...client.Camera) {
			table.addRow("ID", "NAME", "GROUP", "STATE", "VERSION", "MANAGEMENT", "NOTES")
			for _, camera := range cameras {
				table.addRow(camera.ID, camera.Name, camera.Group, camera.State, camera.AgentVersion, camera.Management, formatCameraNotes(camera))
			}
		})
	})
	addCameraFilterFlags(command, &filter)
	return command
}

func newAgentLogCommand() *cobra.Command {
	var lineCount int
	command := newClientCommand("logs CAMERA", "Print the end of a connected agent's log, without secrets", cobra.ExactArgs(1),
		runOnCamera(func(in invocation, id client.CameraID) error {
			log, err := in.client.FetchAgentLog(in.ctx, id, lineCount)
			if err != nil {
				return err
			}
			if clientFlags.json {
				return in.printJSON(log)
			}
			_, err = io.WriteString(in.OutOrStdout(), log.Text)
			return err
		}))
	command.Flags().IntVarP(&lineCount, "lines", "n", defaultLogLines, "print the last `count` lines, or with 0 all that the agent keeps")
	return command
}

func newSupportReportCommand() *cobra.Command {
	var outputPath string
	var flags *agentSelectionFlags
	command := newClientCommand("report [CAMERA...]", "Download the agents' support reports and logs, without secrets, in one ZIP archive", cobra.ArbitraryArgs,
		func(in invocation) error {
			selection, err := flags.resolve(in, in.arguments)
			if err != nil {
				return err
			}
			savedPath, err := saveDownload(in, outputPath, func() (*client.Download, error) { return in.client.FetchSupportReports(in.ctx, selection) })
			if err != nil || savedPath == "-" {
				return err
			}
			return warnOfMissingReports(in, savedPath)
		})
	flags = addAgentSelectionFlags(command)
	command.Flags().StringVarP(&outputPath, "output", "o", "", "write the archive to `file`, or with - to standard output (default: a name with the time)")
	return command
}

func warnOfMissingReports(in invocation, archivePath string) error {
	archive, err := zip.OpenReader(archivePath)
	if err != nil {
		return err
	}
	defer archive.Close()
	if missing := slices.DeleteFunc(archive.File, func(file *zip.File) bool { return path.Base(file.Name) != "error.txt" }); len(missing) > 0 {
		in.PrintErrf("Warning: agents that did not answer: %d. The archive's summary.txt has the reasons.\n", len(missing))
	}
	return nil
}

func newRotateAgentKeysCommand() *cobra.Command {
	var flags *agentSelectionFlags
	command := newClientCommand("rotate-keys [CAMERA...]", "Have connected agents replace their stream keys by ones that they make themselves", cobra.ArbitraryArgs,
		func(in invocation) error {
			selection, err := flags.resolve(in, in.arguments)
			if err != nil {
				return err
			}
			results, err := in.client.RotateAgentKeys(in.ctx, selection)
			if len(results) == 0 && err == nil {
				return errors.New("no camera in your groups matches the filter")
			} else if len(results) == 0 {
				return err
			}
			return errors.Join(err, printRotations(in, results))
		})
	flags = addAgentSelectionFlags(command)
	return command
}

// printRotations fails if any rotation has.
func printRotations(in invocation, results []client.KeyRotation) error {
	err := in.printResult(results, func(table textTable) {
		table.addRow("ID", "NAME", "OUTCOME", "NOTES")
		for _, result := range results {
			table.addRow(result.ID, result.Name, result.Outcome, joinConditions(
				[]string{result.Error, "the agent has the new key, and has not reconnected yet", "unreachable nodes may still accept the earlier key"},
				result.Error != "", result.Outcome == client.RotationUnconfirmed, result.Pending))
		}
	})
	failed := slices.DeleteFunc(slices.Clone(results), func(result client.KeyRotation) bool { return result.Outcome != client.RotationFailed })
	if len(failed) > 0 {
		err = errors.Join(err, fmt.Errorf("%d of %d keys were not rotated", len(failed), len(results)))
	}
	return err
}
