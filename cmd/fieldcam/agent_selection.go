package main

import (
	"errors"

	"github.com/spf13/cobra"

	"example.com/fieldcam/client"
)

// fleetCommand is the parent of the commands that manage agents.
var fleetCommand = newCommandGroup("fleet", "Manage the vehicles' agents from the cluster, for named cameras or a filtered set")

func init() { rootCommand.AddCommand(fleetCommand) }

// agentSelectionFlags are the flags that select cameras in place of arguments.
type agentSelectionFlags struct {
	filter client.CameraFilter
	isAll  bool
}

func addAgentSelectionFlags(command *cobra.Command) *agentSelectionFlags {
	selection := &agentSelectionFlags{}
	addCameraFilterFlags(command, &selection.filter)
	command.Flags().BoolVar(&selection.isAll, "all", false, "select every camera in your groups")
	return selection
}

// resolve returns the selection of the flags, or of references, which are cameras as resolveCameras takes them.
func (f *agentSelectionFlags) resolve(in invocation, references []string) (selection client.AgentSelection, err error) {
	if err := refuseEmptyFilters(in.Command); err != nil {
		return selection, err
	}
	selection = client.SelectAgents(f.filter)
	selection.All = f.isAll
	if hasCameras, hasFilter := len(references) > 0, len(selection.Filter) > 0; hasCameras == (hasFilter || f.isAll) || hasFilter && f.isAll {
		return selection, errors.New("select the cameras in exactly one way: by their names, by filters such as --group, or with --all")
	}
	selection.Cameras, err = in.resolveCameras(references...)
	return selection, err
}

// refuseEmptyFilters keeps an unset shell variable from widening a selection.
func refuseEmptyFilters(command *cobra.Command) error {
	for _, name := range []string{"search", "group", "agent-version", "error", "settings"} {
		if flag := command.Flags().Lookup(name); flag.Changed && flag.Value.String() == "" {
			return errors.New("--" + name + " has no value")
		}
	}
	for _, name := range []string{"spool-full", "needs-approval"} {
		if flag := command.Flags().Lookup(name); flag.Changed && flag.Value.String() == "false" {
			return errors.New("--" + name + "=false excludes no camera; leave it out")
		}
	}
	return nil
}
