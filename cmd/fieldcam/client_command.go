package main

import (
	"cmp"
	"context"
	"fmt"
	"slices"
	"strconv"
	"strings"
	"time"

	"github.com/spf13/cobra"

	"example.com/fieldcam/client"
	"example.com/fieldcam/client/apierror"
)

const (
	completionTimeout = 2 * time.Second
	maxCompletions    = 200
	maxSuggestions    = 3
	// maxSingleLookups is the number of camera arguments above which one list is faster.
	maxSingleLookups = 16
)

// invocation is one run of an administration command.
type invocation struct {
	*cobra.Command
	ctx       context.Context
	client    *client.Client
	arguments []string
}

// newClientCommand returns a command that connects to a cluster.
func newClientCommand(use, short string, validate cobra.PositionalArgs, run func(invocation) error) *cobra.Command {
	command := &cobra.Command{Use: use, Short: short, ValidArgsFunction: cobra.NoFileCompletions}
	if strings.Contains(use, "CAMERA") {
		command.ValidArgsFunction = completeCameras
	}
	command.Args = func(command *cobra.Command, arguments []string) error {
		if err := validate(command, arguments); err != nil {
			return fmt.Errorf("%w; usage: %s", err, command.UseLine())
		}
		return nil
	}
	command.RunE = func(command *cobra.Command, arguments []string) error {
		apiClient, err := connectClient(command.Context())
		if err != nil {
			return err
		}
		defer apiClient.Close()
		return run(invocation{command, command.Context(), apiClient, arguments})
	}
	addClientFlags(command)
	return command
}

// newCommandGroup returns a parent that fails on an unknown subcommand, which cobra's default does not.
func newCommandGroup(use, short string, subcommands ...*cobra.Command) *cobra.Command {
	group := &cobra.Command{
		Use:   use,
		Short: short,
		Args:  cobra.NoArgs,
		RunE:  func(command *cobra.Command, _ []string) error { return command.Help() },
	}
	group.AddCommand(subcommands...)
	return group
}

func addChoiceFlag[T ~string](command *cobra.Command, value *T, name, usage string, choices ...string) {
	command.Flags().Func(name, usage+": "+strings.Join(choices, ", "), func(text string) error {
		*value = T(strings.ReplaceAll(strings.ToLower(text), "-", "_"))
		if !slices.Contains(choices, string(*value)) {
			return fmt.Errorf("expected one of %q", choices)
		}
		return nil
	})
	cobra.CheckErr(command.RegisterFlagCompletionFunc(name, cobra.FixedCompletions(choices, cobra.ShellCompDirectiveNoFileComp)))
}

func completeCameras(command *cobra.Command, _ []string, prefix string) ([]cobra.Completion, cobra.ShellCompDirective) {
	ctx, cancel := context.WithTimeout(command.Context(), completionTimeout)
	defer cancel()
	apiClient, err := connectClient(ctx)
	if err != nil {
		return nil, cobra.ShellCompDirectiveError
	}
	list, err := apiClient.ListCameras(ctx, client.CameraFilter{Search: prefix, Limit: maxCompletions})
	if err != nil {
		return nil, cobra.ShellCompDirectiveError
	}
	var names []cobra.Completion
	for _, camera := range list.Cameras {
		names = append(names, cobra.CompletionWithDesc(camera.Name, camera.Group))
	}
	return names, cobra.ShellCompDirectiveNoFileComp
}

// resolveCameras converts camera names and IDs, written "id:N", to IDs. A bare number is only ever
// a name: cameras are often named for a unit number, and a guess could revoke the wrong one.
func (in invocation) resolveCameras(references ...string) ([]client.CameraID, error) {
	idByName := map[string]client.CameraID{}
	if len(references) > maxSingleLookups {
		list, err := in.client.ListCameras(in.ctx, client.CameraFilter{})
		if err != nil {
			return nil, err
		}
		for _, camera := range list.Cameras {
			idByName[camera.Name] = camera.ID
		}
	}
	ids := make([]client.CameraID, len(references))
	for index, reference := range references {
		if ids[index] = cmp.Or(parseCameraID(reference), idByName[reference]); ids[index] == 0 {
			var err error
			if ids[index], err = in.findCameraByName(reference); err != nil {
				return nil, err
			}
		}
	}
	return ids, nil
}

// parseCameraID returns 0 unless reference is "id:" and a number.
func parseCameraID(reference string) client.CameraID {
	digits, isID := strings.CutPrefix(reference, "id:")
	if id, err := strconv.ParseUint(digits, 10, 32); isID && err == nil {
		return client.CameraID(id)
	}
	return 0
}

// findCameraByName also takes "external:" and an external ID, unless a camera has that name.
func (in invocation) findCameraByName(name string) (client.CameraID, error) {
	list, err := in.client.ListCameras(in.ctx, client.CameraFilter{Name: name, Limit: 1})
	if id, isExternal := strings.CutPrefix(name, "external:"); isExternal && id != "" && err == nil && len(list.Cameras) == 0 {
		if list, err = in.client.ListCameras(in.ctx, client.CameraFilter{ExternalID: id, Limit: 1}); err == nil && len(list.Cameras) == 0 {
			err = apierror.Errorf(apierror.NotFound, "no camera in your groups has the external ID %q", id)
		}
	}
	if err != nil {
		return 0, err
	}
	if len(list.Cameras) == 0 || strings.TrimSpace(name) == "" {
		return 0, apierror.Errorf(apierror.NotFound, "no camera in your groups is named %q%s; write an ID as id:NUMBER",
			name, in.suggestCameras(name))
	}
	return list.Cameras[0].ID, nil
}

// suggestCameras returns a parenthetical list of cameras that match text, or "".
func (in invocation) suggestCameras(text string) string {
	list, err := in.client.ListCameras(in.ctx, client.CameraFilter{Search: text, Limit: maxSuggestions})
	if err != nil || len(list.Cameras) == 0 {
		return ""
	}
	var names []string
	for _, camera := range list.Cameras {
		names = append(names, strconv.Quote(camera.Name))
	}
	return " (similar: " + strings.Join(names, ", ") + ")"
}

// runOnCamera adapts a command whose first argument is a camera.
func runOnCamera(run func(invocation, client.CameraID) error) func(invocation) error {
	return func(in invocation) error {
		ids, err := in.resolveCameras(in.arguments[0])
		if err != nil {
			return err
		}
		return run(in, ids[0])
	}
}

// runOnCameras adapts a command whose arguments are all cameras.
func runOnCameras(run func(invocation, []client.CameraID) error) func(invocation) error {
	return func(in invocation) error {
		ids, err := in.resolveCameras(in.arguments...)
		if err != nil {
			return err
		}
		return run(in, ids)
	}
}
