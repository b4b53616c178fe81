//go:build linux

package main

import (
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/spf13/cobra"

	"example.com/fieldcam/internal/sim"
	"example.com/fieldcam/internal/sim/plan"
	"example.com/fieldcam/internal/sim/scenario"
	"example.com/fieldcam/internal/timetext"
)

type simLoadFlags struct {
	sim.InstalledOptions
	scenarioFlags
	resultPath      outputPath
	hasManualFaults bool
}

func newSimLoadCommand() *cobra.Command {
	values := simLoadFlags{InstalledOptions: sim.InstalledOptions{Share: plan.Share{Count: 1}}, resultPath: outputPath{flag: "result"}}
	command := &cobra.Command{
		Use:   "load SCENARIO.json",
		Short: "Run a scenario, or one load host's share of it, on an installed cluster",
		Long: `Run a scenario, or one load host's share of it, on an installed cluster, as an administrator.

It adds cameras in a new group, whose recordings expire after a day, and revokes them at the end.
It touches no other camera. The exit codes are those of fieldcam sim.`,
		Example: "  fieldcam sim load county.json --share 1/4 --start 14:30 --result share1.result",
	}
	values.attachScenario(command, values.runShare)
	addClientFlags(command)
	flags := command.Flags()
	flags.Func("share", "run part `I/N` of the cameras, with their viewers", values.parseShare)
	flags.Func("start", "begin at `TIME`, which must be the same on every load host", func(text string) (err error) {
		values.Start, err = timetext.ParseTime(text, time.Now())
		return err
	})
	flags.StringVar(&values.resultPath.path, "result", "", "write this share's result to `FILE`, for fieldcam sim merge")
	flags.BoolVar(&values.ProfilesNodes, "profile", false, profileFlagUsage)
	flags.StringVar(&values.ProfileDirectory, "profile-dir", "", "keep the profiles of --profile in `DIR`")
	flags.BoolVar(&values.hasManualFaults, "manual-faults", false, "you cause the scenario's node events yourself, at their times")
	return command
}

func (f *simLoadFlags) parseShare(text string) error {
	var number int
	if _, err := fmt.Sscanf(text+"\n", "%d/%d\n", &number, &f.Share.Count); err != nil || number < 1 || number > f.Share.Count {
		return errors.New("expected I/N with I from 1 to N, such as 2/4")
	}
	f.Share.Index = number - 1
	return nil
}

func (f *simLoadFlags) validateFlags(spec *scenario.Scenario) error {
	switch {
	case f.Share.Count > 1 && (f.Start.IsZero() || f.resultPath.path == ""):
		return errors.New("--share needs --start and --result")
	case !f.Start.IsZero() && f.Start.Before(time.Now()):
		return fmt.Errorf("--start %s is in the past", f.Start.Format(time.DateTime))
	case !f.hasManualFaults && slices.ContainsFunc(spec.Events, func(event scenario.Event) bool { return event.Type.NeedsHostAccess() }):
		return errors.New("the simulator cannot cause node events on an installed cluster; remove them, or pass --manual-faults")
	}
	return f.resultPath.write(nil)
}

func (f *simLoadFlags) runShare(command *cobra.Command, spec *scenario.Scenario) error {
	connection, err := resolveSignedInProfile()
	if err == nil {
		f.Client, err = connection.buildClientConfig()
	}
	if err := errors.Join(f.validateFlags(spec), err); err != nil {
		return addExitCode(err, simExitBadScenario)
	}
	f.Progress = command.ErrOrStderr()
	result, err := sim.RunInstalled(command.Context(), spec, f.InstalledOptions)
	if err != nil {
		return addExitCode(err, simExitInvalidRun)
	}
	result.Totals.Counts.Run.Scale, result.Totals.Counts.Run.Version = f.scale, version
	content, err := result.Encode()
	if err := errors.Join(err, f.resultPath.write(content)); err != nil {
		return addExitCode(err, simExitInvalidRun)
	}
	summary := result.Totals.Summarize()
	if f.Share.Count > 1 { // The nodes also served the other shares.
		summary.Cost.CamerasPerCore = nil
	}
	return publishReport(command, summary, f.reportPath)
}

func newSimMergeCommand() *cobra.Command {
	var reportPath outputPath
	command := &cobra.Command{
		Use:     "merge RESULT...",
		Short:   "Merge the results of all load hosts into one report",
		Example: "  fieldcam sim merge share*.result --report report.json",
		RunE: func(command *cobra.Command, arguments []string) error {
			result, err := sim.MergeResults(arguments)
			if err := errors.Join(cobra.MinimumNArgs(1)(command, arguments), err); err != nil {
				return addExitCode(err, simExitBadScenario)
			}
			return publishReport(command, result, reportPath)
		},
	}
	addReportFlag(command, &reportPath)
	return command
}
