//go:build linux

package main

import (
	"encoding/json"
	"errors"
	"fmt"
	"os"

	"github.com/spf13/cobra"

	"example.com/fieldcam/internal/sim"
	"example.com/fieldcam/internal/sim/report"
	"example.com/fieldcam/internal/sim/scenario"
)

// Exit codes of fieldcam sim.
const (
	simExitViolation   = 1
	simExitBadScenario = 2
	simExitInvalidRun  = 3
)

const profileFlagUsage = "profile the nodes, and print where the time goes"

func init() { rootCommand.AddCommand(newSimCommand()) }

type simFlags struct {
	sim.Options
	scenarioFlags
}

type scenarioFlags struct {
	reportPath outputPath
	scale      float64
	seed       int64
}

func newSimCommand() *cobra.Command {
	var values simFlags
	command := &cobra.Command{
		Use:   "sim SCENARIO.json",
		Short: "Run a scenario on a local cluster, check every promise and report the figures",
		Long: `Run a scenario on a local cluster, check every promise and report the figures.

Exit code: 0 with no violation, 1 with any, 2 for a bad scenario or command line, and 3 for a run that
is invalid because it did not finish or the simulator fell behind its schedule.`,
		Example: "  fieldcam sim scenarios/smoke.json --report report.json",
	}
	values.attachScenario(command, values.runScenario)
	command.AddCommand(newSimLoadCommand(), newSimMergeCommand())
	command.SetFlagErrorFunc(func(_ *cobra.Command, err error) error { return addExitCode(err, simExitBadScenario) })
	flags := command.Flags()
	flags.StringVar(&values.HistoryDirectory, "history", "", "write every client-side event as JSON Lines to `DIR`")
	flags.StringVar(&values.DataDirectory, "data-dir", os.TempDir(), "keep the nodes' data under `DIR` until the run ends")
	flags.StringVar(&values.LogDirectory, "log-dir", "", "keep the nodes' logs, metrics and profiles in `DIR`")
	flags.StringVar(&values.CPUProfilePath, "cpu-profile", "", "write the simulator's own CPU profile to `FILE`")
	flags.BoolVar(&values.ProfilesNodes, "profile", false, profileFlagUsage)
	flags.BoolVar(&values.MeasuresIdle, "measure-idle", false, "also measure the nodes' CPU use after the verification, which takes 10 s")
	return command
}

// attachScenario makes command load the scenario that its argument names, and pass it to run.
func (f *scenarioFlags) attachScenario(command *cobra.Command, run func(*cobra.Command, *scenario.Scenario) error) {
	command.Args = func(command *cobra.Command, arguments []string) error {
		return addExitCode(cobra.ExactArgs(1)(command, arguments), simExitBadScenario)
	}
	command.RunE = func(command *cobra.Command, arguments []string) error {
		spec, err := f.loadScenario(arguments[0], command.Flags().Changed("seed"))
		if err == nil {
			// Emptying the report first finds a bad path before the run, and leaves no earlier run's report.
			err = f.reportPath.write(nil)
		}
		if err != nil {
			return addExitCode(err, simExitBadScenario)
		}
		return run(command, spec)
	}
	addReportFlag(command, &f.reportPath)
	command.Flags().Float64Var(&f.scale, "scale", 1, "multiply every count by `F`")
	command.Flags().Int64Var(&f.seed, "seed", 0, "use seed `N` instead of the scenario's")
}

func addReportFlag(command *cobra.Command, path *outputPath) {
	path.flag = "report"
	command.Flags().StringVar(&path.path, path.flag, "", "write the report as JSON to `FILE`")
}

func addExitCode(err error, code int) error {
	if err == nil {
		return nil
	}
	return exitError{err, code}
}

func (f *scenarioFlags) loadScenario(path string, hasSeed bool) (*scenario.Scenario, error) {
	spec, err := scenario.Load(path)
	if err != nil {
		return nil, err
	}
	if hasSeed {
		spec.Seed = scenario.Seed(f.seed)
	}
	return spec, spec.Scale(f.scale)
}

func (f *simFlags) runScenario(command *cobra.Command, spec *scenario.Scenario) (err error) {
	if spec.NeedsNamespace() && !sim.IsInNamespace() {
		exitCode, err := sim.RerunInNamespace(command.Context())
		if err == nil && exitCode != 0 {
			return addExitCode(fmt.Errorf("the run in its network namespace ended with exit code %d", exitCode), exitCode)
		}
		return addExitCode(err, simExitInvalidRun)
	}
	if f.Binary, err = os.Executable(); err != nil {
		return addExitCode(err, simExitInvalidRun)
	}
	f.Progress = command.ErrOrStderr()
	result, err := sim.Run(command.Context(), spec, f.Options)
	if err != nil {
		return addExitCode(err, simExitInvalidRun)
	}
	result.Run.Scale, result.Run.Version = f.scale, version
	return publishReport(command, result, f.reportPath)
}

// publishReport writes result and prints its summary, or its JSON with --json. The error has the run's exit code.
func publishReport(command *cobra.Command, result *report.Report, path outputPath) error {
	encoded, err := json.MarshalIndent(result, "", "  ")
	err = errors.Join(err, path.write(append(encoded, '\n')))
	if clientFlags.json {
		fmt.Fprintf(command.OutOrStdout(), "%s\n", encoded)
	} else {
		err = errors.Join(err, result.WriteSummary(command.OutOrStdout()))
		if result.HasProfiles() {
			err = errors.Join(err, result.WriteTimeTables(command.OutOrStdout()))
		}
	}
	if err != nil {
		return addExitCode(err, simExitInvalidRun)
	}
	return checkSimResult(result)
}

// outputPath is the value of a flag that names an optional output file.
type outputPath struct{ flag, path string }

func (p outputPath) write(content []byte) error {
	if p.path == "" {
		return nil
	}
	if err := os.WriteFile(p.path, content, 0o644); err != nil {
		return fmt.Errorf("write --%s: %w", p.flag, err)
	}
	return nil
}

// checkSimResult returns the error that gives a finished run its exit code. A violation takes
// precedence over lag, so that an overloaded machine cannot hide one.
func checkSimResult(result *report.Report) error {
	if count := result.CountViolations(); count > 0 {
		return addExitCode(fmt.Errorf("the run had %d violations", count), simExitViolation)
	}
	if count := result.Simulator.RefusedPorts; count > 0 {
		return addExitCode(fmt.Errorf("the run is invalid: a load host had no ephemeral port or file descriptor for %d source ports; raise its limits or use more load hosts", count), simExitInvalidRun)
	}
	if !result.IsValid() {
		return addExitCode(fmt.Errorf("the run is invalid: simulator.lag_ms.p99 is over %d; lower --scale or use more cores", report.MaxLagMs), simExitInvalidRun)
	}
	return nil
}
