package main

import (
	"errors"
	"fmt"
	"math"
	"slices"
	"strings"
	"time"

	"github.com/spf13/cobra"

	"example.com/fieldcam/client"
	"example.com/fieldcam/internal/sizetext"
	"example.com/fieldcam/internal/timetext"
)

// inheritedValue removes a setting, so that the group's value or the default applies.
const inheritedValue = "inherit"

func init() {
	rootCommand.AddCommand(newCommandGroup("upload", "Show and set when cameras upload over metered links",
		newClientCommand("list", "List camera groups and their upload settings", cobra.NoArgs, listGroupUploads),
		newClientCommand("show CAMERA", "Show the upload settings that apply to a camera", cobra.ExactArgs(1), runOnCamera(showCameraUpload)),
		newUploadSetCommand("set GROUP", "Change the upload settings of a group", cobra.ExactArgs(1), setGroupUpload),
		newUploadSetCommand("override CAMERA...", "Give cameras other upload settings than their group's", cobra.MinimumNArgs(1), setCameraUploads),
	))
}

// uploadEdit applies the flags that were given.
type uploadEdit func(*client.UploadSettings)

func newUploadSetCommand(use, short string, validate cobra.PositionalArgs, run func(invocation, uploadEdit) error) *cobra.Command {
	var policy client.UploadPolicy
	var edits []uploadEdit
	command := newClientCommand(use, short, validate, func(in invocation) error {
		if policy == "" && len(edits) == 0 {
			return errors.New("nothing to change; give --policy, --upload-within or --modem-budget")
		}
		return run(in, func(settings *client.UploadSettings) {
			if policy == inheritedValue {
				settings.Policy = ""
			} else if policy != "" {
				settings.Policy = policy
			}
			for _, edit := range edits {
				edit(settings)
			}
		})
	})
	addEditFlag := func(name, usage string, parse func(text string) (uploadEdit, error)) {
		command.Flags().Func(name, usage+`, or "`+inheritedValue+`"`, func(text string) error {
			edit, err := parse(strings.TrimSpace(text))
			edits = append(edits, edit)
			return err
		})
	}
	addChoiceFlag(command, &policy, "policy", "upload `policy`", string(client.UploadContinuous), string(client.UploadOnDemand), inheritedValue)
	addEditFlag("upload-within", "`age` from which footage uploads over metered links anyway, such as 12h", parseUploadWithin)
	addEditFlag("modem-budget", "monthly `size` for each metered modem, such as 50GB, \"none\"", parseModemBudget)
	return command
}

func parseUploadWithin(text string) (_ uploadEdit, err error) {
	var age time.Duration
	if !strings.EqualFold(text, inheritedValue) {
		if age, err = timetext.ParseDuration(text); err == nil && age <= 0 {
			err = fmt.Errorf("age %q is not positive", text)
		}
	}
	return func(settings *client.UploadSettings) { settings.UploadWithinSeconds = int64(math.Ceil(age.Seconds())) }, err
}

func parseModemBudget(text string) (_ uploadEdit, err error) {
	var budget *int64
	if !strings.EqualFold(text, inheritedValue) {
		budget = new(int64)
		*budget, err = sizetext.ParseBudget(text)
	}
	return func(settings *client.UploadSettings) { settings.ModemBudgetBytes = budget }, err
}

func listGroupUploads(in invocation) error {
	groups, err := in.client.ListGroups(in.ctx)
	if err != nil {
		return err
	}
	return in.printResult(groups, func(table textTable) {
		table.addRow("GROUP", "CAMERAS", "POLICY", "UPLOAD WITHIN", "MODEM BUDGET")
		for _, group := range groups {
			table.addRow(append([]any{group.Name, group.CameraCount}, formatUploadCells(group.Upload.Effective)...)...)
		}
	})
}

func showCameraUpload(in invocation, id client.CameraID) error {
	configuration, err := in.client.GetCameraUpload(in.ctx, id)
	if err != nil {
		return err
	}
	return in.printResult(configuration, func(table textTable) {
		table.addRow("", "POLICY", "UPLOAD WITHIN", "MODEM BUDGET")
		table.addRow(append([]any{"Override"}, formatUploadCells(configuration.Settings)...)...)
		table.addRow(append([]any{"In force"}, formatUploadCells(configuration.Effective)...)...)
	})
}

func formatUploadCells(settings client.UploadSettings) []any {
	cells := []any{"-", "-", "-"}
	if settings.Policy != "" {
		cells[0] = settings.Policy
	}
	if settings.UploadWithinSeconds != 0 {
		cells[1] = formatRetention(time.Duration(settings.UploadWithinSeconds) * time.Second)
	}
	if budget := settings.ModemBudgetBytes; budget != nil {
		cells[2] = sizetext.FormatBudget(*budget)
	}
	return cells
}

func findGroup(in invocation, name string) (client.Group, error) {
	groups, err := in.client.ListGroups(in.ctx)
	if err != nil {
		return client.Group{}, err
	}
	index := slices.IndexFunc(groups, func(group client.Group) bool { return strings.EqualFold(group.Name, strings.TrimSpace(name)) })
	if index < 0 {
		return client.Group{}, fmt.Errorf("group %q has no cameras or is outside your camera groups; `fieldcam upload list` shows the groups", name)
	}
	return groups[index], nil
}

func setGroupUpload(in invocation, edit uploadEdit) error {
	group, err := findGroup(in, in.arguments[0])
	if err != nil {
		return err
	}
	edit(&group.Upload.Settings)
	if err := in.client.SetGroupUpload(in.ctx, group.Name, group.Upload.Settings); err != nil {
		return err
	}
	if group, err = findGroup(in, group.Name); err != nil {
		return err
	}
	return in.printConfirmation(nil, "Group %s: policy %v, upload within %v, monthly budget of each modem: %v.",
		append([]any{group.Name}, formatUploadCells(group.Upload.Effective)...)...)
}

func setCameraUploads(in invocation, edit uploadEdit) error {
	ids, err := in.resolveCameras(in.arguments...)
	if err != nil {
		return err
	}
	for index, id := range ids {
		configuration, err := in.client.GetCameraUpload(in.ctx, id)
		if err == nil {
			edit(&configuration.Settings)
			err = in.client.SetCameraUpload(in.ctx, id, configuration.Settings)
		}
		if err != nil {
			return fmt.Errorf("change camera %q, after %d others were changed: %w", in.arguments[index], index, err)
		}
	}
	return in.printConfirmation(nil, "Cameras changed: %d.", len(ids))
}
