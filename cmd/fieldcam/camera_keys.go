package main

import (
	"context"
	"encoding/csv"
	"errors"
	"fmt"
	"io"
	"os"
	"time"

	"github.com/spf13/cobra"

	"example.com/fieldcam/client"
)

func newCameraAddCommand() *cobra.Command {
	var (
		group, externalID string
		isPush            bool
		source            client.SourceUpdate
	)
	const summary = "Register cameras and print their stream keys or push URLs"
	command := newClientCommand("add NAME...", summary, cobra.MinimumNArgs(1), func(in invocation) error {
		if externalID != "" && len(in.arguments) > 1 {
			return errors.New("--external-id needs a single NAME; import a spreadsheet to add several")
		}
		if isPush || in.Flags().Changed("pull") {
			return addGatewayCameras(in, group, externalID, source)
		} else if source != (client.SourceUpdate{}) {
			return errors.New("--position and --source-delay need --push or --pull")
		}
		var cameras []client.NewCamera
		for _, name := range in.arguments {
			cameras = append(cameras, client.NewCamera{Name: name, Group: group, ExternalID: externalID})
		}
		keys, err := in.client.AddCameras(in.ctx, cameras...)
		return errors.Join(printStreamKeys(in, keys), err)
	})
	command.Example = `  fieldcam camera add "Unit 214" --group patrol > unit-214.key
  fieldcam camera add "Drone 2" --push
  fieldcam camera add "5th and Main" --pull rtsp://user:password@10.1.2.3/stream --position 39.7392,-104.9903`
	command.Flags().StringVar(&group, "group", "default", "camera `group`")
	command.Flags().StringVar(&externalID, "external-id", "", "the camera's `ID` in another system, such as the dispatch system")
	command.Flags().BoolVar(&isPush, "push", false, "the camera has no agent, and pushes to a gateway over RTMPS, RTMP, SRT or WHIP")
	addSourceFlags(command, &source)
	command.MarkFlagsMutuallyExclusive("push", "pull")
	return command
}

func rotateKeys(in invocation, ids []client.CameraID) error {
	var keys []client.CameraKey
	for _, id := range ids {
		key, err := in.client.RotateKey(in.ctx, id)
		if err != nil {
			return errors.Join(printStreamKeys(in, keys), err)
		}
		if key.Pending {
			in.PrintErrf("An unreachable node may still accept the old key of %s.\n", key.Name)
		}
		keys = append(keys, key)
	}
	return printStreamKeys(in, keys)
}

// printStreamKeys prints a single key alone, so that the output is a key file, and several as CSV.
func printStreamKeys(in invocation, keys []client.CameraKey) error {
	switch {
	case len(keys) == 0:
		return nil
	case clientFlags.json:
		return in.printJSON(keys)
	case len(keys) > 1:
		return writeKeysCSV(in.OutOrStdout(), keys, true)
	case keys[0].StreamKey == "":
		return printPushURLs(in, keys[0])
	}
	in.PrintErrf("Stream key of %s (id:%d, group %s). It is not shown again.\n", keys[0].Name, keys[0].ID, keys[0].Group)
	_, err := fmt.Fprintln(in.OutOrStdout(), keys[0].StreamKey)
	return err
}

func writeKeysCSV(output io.Writer, keys []client.CameraKey, hasHeader bool) error {
	var records [][]string
	if hasHeader {
		records = append(records, []string{"id", "name", "group", "stream_key"})
	}
	for _, key := range keys {
		records = append(records, []string{fmt.Sprint(key.ID), key.Name, key.Group, key.StreamKey + joinPushURLs(key.PushURLs, " ")})
	}
	return csv.NewWriter(output).WriteAll(records)
}

func newCameraImportCommand() *cobra.Command {
	var (
		keysPath string
		isDryRun bool
	)
	const summary = `Add and regroup cameras from a CSV file with the columns "name" and "group"`
	command := newClientCommand("import FILE", summary, cobra.ExactArgs(1), func(in invocation) error {
		sheet, err := os.ReadFile(in.arguments[0])
		if err != nil {
			return err
		}
		var result client.ImportResult
		if isDryRun {
			result, err = in.client.ImportCameras(in.ctx, sheet, true)
		} else {
			err = saveIssuedKeys(keysPath, func() ([]client.CameraKey, error) {
				result, err = in.client.ImportCameras(in.ctx, sheet, false)
				return result.Added, err
			})
		}
		if err != nil {
			return err
		}
		return in.printResult(result, func(table textTable) {
			addChangeRows(table, result, isDryRun)
			table.addRow("New cameras:", len(result.Added))
			table.addRow("Moved to another group:", len(result.Moved))
			if result.ExternalIDCount > 0 {
				table.addRow("Given a new external ID:", result.ExternalIDCount)
			}
			table.addRow("Unchanged:", result.UnchangedCount)
			if len(result.NewGroups) > 0 {
				table.addRow("New groups:", fmt.Sprintf("%q", result.NewGroups))
			}
			if len(result.IgnoredColumns) > 0 {
				table.addRow("Ignored columns:", fmt.Sprintf("%q", result.IgnoredColumns))
			}
			if isDryRun {
				table.addRow("Dry run:", "nothing was changed")
			} else if len(result.Added) > 0 {
				table.addRow("Stream keys:", keysPath)
			}
		})
	})
	command.ValidArgsFunction = cobra.FixedCompletions([]string{"csv", "tsv", "txt"}, cobra.ShellCompDirectiveFilterFileExt)
	command.Flags().StringVar(&keysPath, "keys-file", "stream-keys.csv", "CSV `file` to which the new cameras' stream keys are appended")
	command.Flags().BoolVar(&isDryRun, "dry-run", false, "check the file and change nothing")
	return command
}

// addChangeRows lists each move, and in a dry run each new camera too.
func addChangeRows(table textTable, result client.ImportResult, isDryRun bool) {
	if !isDryRun {
		result.Added = nil
	}
	if len(result.Moved)+len(result.Added) == 0 {
		return
	}
	table.addRow("CHANGE", "NAME", "FROM GROUP", "TO GROUP")
	for _, move := range result.Moved {
		table.addRow("move", move.Name, move.OldGroup, move.Group)
	}
	for _, camera := range result.Added {
		table.addRow("add", camera.Name, "", camera.Group)
	}
	table.addRow()
}

// saveIssuedKeys opens the keys file first, because keys that cannot be saved are lost. It appends,
// so that repeating a command keeps the keys of the earlier one.
func saveIssuedKeys(keysPath string, issueKeys func() ([]client.CameraKey, error)) error {
	file, err := os.OpenFile(keysPath, os.O_WRONLY|os.O_CREATE|os.O_APPEND, 0o600)
	if err != nil {
		return fmt.Errorf("open --keys-file: %w", err)
	}
	defer file.Close()
	info, err := file.Stat()
	if err != nil {
		return err
	}
	keys, err := issueKeys()
	if len(keys) > 0 {
		err = errors.Join(err, writeKeysCSV(file, keys, info.Size() == 0), file.Sync(), syncParent(keysPath))
	}
	return err
}

func newReissueKeysCommand() *cobra.Command {
	var keysPath string
	filter := client.CameraFilter{State: client.CameraNeverConnected}
	const summary = "Replace lost stream keys that no device has used: of the named cameras, or of those that never connected"
	command := newClientCommand("reissue-keys [CAMERA...]", summary, cobra.ArbitraryArgs, func(in invocation) error {
		ids, err := in.selectCameras(filter)
		if err != nil {
			return err
		}
		var keys []client.CameraKey
		err = saveIssuedKeys(keysPath, func() ([]client.CameraKey, error) {
			keys, err = in.client.ReissueKeys(in.ctx, ids...)
			return keys, err
		})
		return in.printConfirmation(err, "New stream keys in %s: %d. Skipped as used or revoked: %d.",
			keysPath, len(keys), len(ids)-len(keys))
	})
	flags := command.Flags()
	flags.Bool("all", false, "all cameras that never connected")
	flags.StringVar(&filter.Group, "group", "", "the cameras of this `group` that never connected")
	flags.StringVar(&keysPath, "keys-file", "reissued-keys.csv", "CSV `file` to which the keys are appended")
	return command
}

// selectCameras returns the cameras that the arguments name or, with --all or a group, those that match filter.
func (in invocation) selectCameras(filter client.CameraFilter) (ids []client.CameraID, err error) {
	if selectsAll, _ := in.Flags().GetBool("all"); (selectsAll || filter.Group != "") == (len(in.arguments) > 0) {
		return nil, errors.New("give either camera names, or one of --group and --all")
	}
	if len(in.arguments) > 0 {
		return in.resolveCameras(in.arguments...)
	}
	list, err := in.client.ListCameras(in.ctx, filter)
	for _, camera := range list.Cameras {
		ids = append(ids, camera.ID)
	}
	return ids, err
}

func newCameraRevokeCommand() *cobra.Command {
	timeout := 30 * time.Second
	const summary = "Revoke stream keys; saved footage stays"
	command := newClientCommand("revoke CAMERA...", summary, cobra.MinimumNArgs(1), runOnCameras(func(in invocation, ids []client.CameraID) error {
		ctx, cancel := context.WithTimeout(in.ctx, timeout)
		defer cancel()
		return in.printConfirmation(in.client.RevokeCameras(ctx, ids...), "Revoked stream keys: %d. No node accepts them any more.",
			len(ids))
	}))
	addDurationFlag(command, &timeout, "timeout", "`duration` to wait for a pending revocation (default 30s)")
	return command
}
