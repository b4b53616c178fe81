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

func init() { rootCommand.AddCommand(newSimCommand()) }

type simFlags struct {
	sim.Options
	reportPath string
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
		Args: func(command *cobra.Command, arguments []string) error {
			return addExitCode(cobra.ExactArgs(1)(command, arguments), simExitBadScenario)
		},
		RunE: func(command *cobra.Command, arguments []string) error {
			spec, err := values.loadScenario(arguments[0], command.Flags().Changed("seed"))
			if err != nil {
				return addExitCode(err, simExitBadScenario)
			}
			return values.runScenario(command, spec)
		},
	}
	command.SetFlagErrorFunc(func(_ *cobra.Command, err error) error { return addExitCode(err, simExitBadScenario) })
	flags := command.Flags()
	flags.StringVar(&values.reportPath, "report", "", "write the report as JSON to `FILE`")
	flags.StringVar(&values.HistoryDirectory, "history", "", "write every client-side event as JSON Lines to `DIR`")
	flags.StringVar(&values.DataDirectory, "data-dir", os.TempDir(), "keep the nodes' data under `DIR` until the run ends")
	flags.StringVar(&values.LogDirectory, "log-dir", "", "keep the nodes' logs and metrics in `DIR`")
	flags.StringVar(&values.CPUProfilePath, "cpu-profile", "", "write the simulator's own CPU profile to `FILE`")
	flags.Float64Var(&values.scale, "scale", 1, "multiply every count by `F`")
	flags.Int64Var(&values.seed, "seed", 0, "use seed `N` instead of the scenario's")
	return command
}

func addExitCode(err error, code int) error {
	if err == nil {
		return nil
	}
	return exitError{err, code}
}

func (f *simFlags) loadScenario(path string, hasSeed bool) (*scenario.Scenario, error) {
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
	// Emptying the report first finds a bad path before the run, and leaves no earlier run's report.
	if err := f.writeReport(nil); err != nil {
		return addExitCode(err, simExitBadScenario)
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
	encoded, err := json.MarshalIndent(result, "", "  ")
	if err := errors.Join(err, f.writeReport(append(encoded, '\n')), result.WriteSummary(command.OutOrStdout())); err != nil {
		return addExitCode(err, simExitInvalidRun)
	}
	return checkSimResult(result)
}

func (f *simFlags) writeReport(content []byte) error {
	if f.reportPath == "" {
		return nil
	}
	if err := os.WriteFile(f.reportPath, content, 0o644); err != nil {
		return fmt.Errorf("write --report: %w", err)
	}
	return nil
}

// checkSimResult returns the error that gives a finished run its exit code. A violation takes
// precedence over lag, so that an overloaded machine cannot hide one.
func checkSimResult(result *report.Report) error {
	if count := result.CountViolations(); count > 0 {
		return addExitCode(fmt.Errorf("the run had %d violations", count), simExitViolation)
	}
	if !result.IsValid() {
		return addExitCode(fmt.Errorf("the run is invalid: simulator.lag_ms.p99 is over %d; lower --scale or use more cores", report.MaxLagMs), simExitInvalidRun)
	}
	return nil
}
