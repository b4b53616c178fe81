package main

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"strings"
	"time"

	"github.com/spf13/cobra"

	"example.com/fieldcam/client"
	"example.com/fieldcam/client/apierror"
	"example.com/fieldcam/internal/release"
	"example.com/fieldcam/internal/wait"
)

const rolloutPollInterval = time.Second

func init() {
	fleetCommand.AddCommand(newCommandGroup("upgrade", "Roll a signed release out to the agents, in stages",
		newUpgradeStartCommand(), newUpgradeStatusCommand(), newUpgradeResumeCommand(),
		newClientCommand("list", "List the rollouts", cobra.NoArgs, func(in invocation) error {
			rollouts, err := in.client.ListRollouts(in.ctx)
			if err != nil {
				return err
			}
			return in.printResult(rollouts, func(table textTable) {
				table.addRow("ID", "VERSION", "STATE", "STAGE", "CAMERAS", "STARTED", "BY")
				for _, r := range rollouts {
					table.addRow(r.ID, r.Version, r.State, formatStage(r), formatPhaseCounts(r), formatTimestamp(r.StartedAt), r.StartedBy)
				}
			})
		}),
		newRolloutChangeCommand("pause", "Withdraw the offer; trials that have begun go on", "Paused", (*client.Client).PauseRollout),
		newRolloutChangeCommand("advance", "Begin the next stage now", "Advanced", (*client.Client).AdvanceRollout),
		newRolloutChangeCommand("cancel", "End a rollout; upgraded agents keep the release", "Canceled", (*client.Client).CancelRollout),
	))
}

func newRolloutChangeCommand(name, short, result string, change func(*client.Client, context.Context, string) error) *cobra.Command {
	return newClientCommand(name+" ID", short, cobra.ExactArgs(1), func(in invocation) error {
		return in.printConfirmation(change(in.client, in.ctx, in.arguments[0]), "%s rollout %s.", result, in.arguments[0])
	})
}

// addRolloutOptionFlags returns a function that reads the options which were given.
func addRolloutOptionFlags(command *cobra.Command) func() client.RolloutOptions {
	flags := command.Flags()
	allowsMetered := flags.Bool("allow-metered", false, "let the agents download over metered modems")
	percent := flags.Int("max-failure-percent", 5, "stop once more than this `share` of the finished upgrades have failed")
	return func() (options client.RolloutOptions) {
		if flags.Changed("allow-metered") {
			options.AllowMetered = allowsMetered
		}
		if flags.Changed("max-failure-percent") {
			options.MaxFailurePercent = percent
		}
		return options
	}
}

func newUpgradeStartCommand() *cobra.Command {
	var (
		request     client.NewRollout
		trial       time.Duration
		selection   *agentSelectionFlags
		readOptions func() client.RolloutOptions
	)
	command := newClientCommand("start VERSION [CAMERA...]", "Offer a release to named cameras, a filtered set or all", cobra.MinimumNArgs(1),
		func(in invocation) (err error) {
			if trial < release.MinTrialDuration || trial > release.MaxTrialDuration {
				return fmt.Errorf("--trial %s is not from %s to %s", trial, release.MinTrialDuration, release.MaxTrialDuration)
			}
			request.Version, request.TrialSeconds, request.RolloutOptions = in.arguments[0], int(trial.Seconds()), readOptions()
			if request.AgentSelection, err = selection.resolve(in, in.arguments[1:]); err != nil {
				return err
			}
			started, err := in.client.StartRollout(in.ctx, request)
			if err != nil {
				return err
			}
			return in.printResult(started, func(table textTable) {
				addRolloutRows(table, started.Rollout)
				if started.CurrentCount+started.UnsupportedCount > 0 {
					table.addRow("Left out", fmt.Sprintf("%d that run this release or a newer one, %d that cannot be managed", started.CurrentCount, started.UnsupportedCount))
				}
			})
		})
	selection, readOptions = addAgentSelectionFlags(command), addRolloutOptionFlags(command)
	command.Flags().IntSliceVar(&request.StagePercents, "stages", nil, "rising `percents` of the cameras, with commas (default 1,10,50,100)")
	command.Flags().DurationVar(&trial, "trial", release.DefaultTrialDuration, "`duration` that the release must stream before an agent keeps it")
	return command
}

func newUpgradeResumeCommand() *cobra.Command {
	var readOptions func() client.RolloutOptions
	command := newClientCommand("resume ID", "Run a paused or stopped rollout again, or change the options of a running one", cobra.ExactArgs(1),
		func(in invocation) error {
			return in.printConfirmation(in.client.ResumeRollout(in.ctx, in.arguments[0], readOptions()), "Rollout %s is running.", in.arguments[0])
		})
	readOptions = addRolloutOptionFlags(command)
	command.Flag("max-failure-percent").DefValue = "0" // The help then names no default: the rollout keeps its value.
	return command
}

func newUpgradeStatusCommand() *cobra.Command {
	var (
		phase client.UpgradePhase
		limit int
		waits bool
	)
	command := newClientCommand("status [ID]", "Show a rollout, by default the latest, with its cameras", cobra.MaximumNArgs(1), func(in invocation) error {
		rollout, err := in.findRollout(strings.Join(in.arguments, ""))
		for err == nil && waits && rollout.State == client.RolloutRunning {
			if err = wait.Sleep(in.ctx, rolloutPollInterval); err == nil {
				rollout, err = in.findRollout(rollout.ID)
			}
		}
		if err != nil {
			return err
		}
		list, err := in.client.ListRolloutCameras(in.ctx, rollout.ID, phase, limit)
		if err == nil {
			err = in.printRolloutStatus(rollout, list)
		}
		if err == nil && waits && rollout.State != client.RolloutComplete {
			err = fmt.Errorf("rollout %s is %s", rollout.ID, rollout.State)
		}
		return err
	})
	var choices []string
	for _, choice := range client.ListUpgradePhases() {
		choices = append(choices, string(choice))
	}
	addChoiceFlag(command, &phase, "phase", "list only the cameras in this `phase`", choices...)
	command.Flags().IntVar(&limit, "limit", 50, "list at most this `number` of cameras, the failed ones first; 0 for all")
	command.Flags().BoolVar(&waits, "wait", false, "wait while the rollout is running, and fail unless it is then complete")
	return command
}

// findRollout returns the latest rollout for an empty id.
func (in invocation) findRollout(id string) (client.Rollout, error) {
	rollouts, err := in.client.ListRollouts(in.ctx)
	if index := slices.IndexFunc(rollouts, func(r client.Rollout) bool { return id == "" || r.ID == id }); index >= 0 {
		return rollouts[index], nil
	} else if id == "" {
		return client.Rollout{}, cmp.Or(err, errors.New("the cluster has no rollout"))
	}
	return client.Rollout{}, cmp.Or[error](err, apierror.Errorf(apierror.NotFound, "no rollout has the ID %q", id))
}

func (in invocation) printRolloutStatus(rollout client.Rollout, list client.RolloutCameraList) error {
	result := struct {
		client.Rollout
		client.RolloutCameraList
	}{rollout, list}
	return in.printResult(result, func(table textTable) {
		addRolloutRows(table, rollout)
		table.addRow()
		table.addRow("CAMERA", "STAGE", "PHASE", "AGENT", "CONNECTED", "DETAIL")
		for _, camera := range list.Cameras {
			phase := string(camera.Phase)
			if camera.Percent > 0 && camera.Percent < 100 {
				phase += fmt.Sprintf(" at %d%%", camera.Percent)
			}
			table.addRow(cmp.Or(camera.Name, fmt.Sprint("id:", camera.ID)), camera.Stage, phase, camera.AgentVersion,
				cmp.Or(joinConditions([]string{"yes"}, camera.Connected), "no"), camera.Detail)
		}
		if omittedCount := list.Total - len(list.Cameras); omittedCount > 0 {
			table.addRow(fmt.Sprintf("%d more; use --phase or --limit.", omittedCount))
		}
	})
}

func addRolloutRows(table textTable, rollout client.Rollout) {
	state, links := string(rollout.State), "unmetered links only"
	if rollout.Reason != "" {
		state += ": " + rollout.Reason
	}
	if rollout.AllowMetered {
		links = "any link"
	}
	table.addRow("Rollout", rollout.ID)
	table.addRow("Version", rollout.Version)
	table.addRow("State", state)
	table.addRow("Stage", formatStage(rollout))
	table.addRow("Cameras", formatPhaseCounts(rollout))
	table.addRow("Options", fmt.Sprintf("%s, a trial of %s, at most %d%% failures", links, time.Duration(rollout.TrialSeconds)*time.Second, rollout.MaxFailurePercent))
}

func formatStage(r client.Rollout) string { return fmt.Sprintf("%d of %d", r.Stage, len(r.StageSizes)) }

func formatPhaseCounts(rollout client.Rollout) string {
	var parts []string
	for _, phase := range client.ListUpgradePhases() {
		if count := rollout.Counts[phase]; count > 0 {
			parts = append(parts, fmt.Sprint(count, " ", phase))
		}
	}
	return strings.Join(parts, ", ")
}
