// Command bondlab runs scenarios through the bonded transport in virtual time and prints one table
// row per scenario and tuning. docs/bonding.md describes its use.
package main

import (
	"errors"
	"flag"
	"fmt"
	"os"
	"regexp"
	"runtime"
	"slices"
	"strings"
	"time"

	"github.com/goccy/go-yaml"
	"golang.org/x/sync/errgroup"

	"example.com/fieldcam/internal/bond"
	"example.com/fieldcam/internal/sim/bondlab"
	"example.com/fieldcam/internal/sim/scenario"
)

// seedStride separates the seeds of one scenario from those of the next.
const seedStride = 1000

type options struct {
	seedCount, firstSeed     int
	plotCamera               int
	hostPause, pauseInterval time.Duration
	disablesLimits           bool
	scale                    float64
	tunings                  []string
	sweepPattern             *regexp.Regexp
	columnPattern            regexp.Regexp
}

type row struct {
	spec     *scenario.Scenario
	traffic  bondlab.CrossTraffic
	override string
	result   bondlab.Result
}

func main() {
	var config options
	flag.IntVar(&config.seedCount, "seeds", 1, "number of seeds to pool in each row")
	flag.IntVar(&config.firstSeed, "first-seed", 0, "index of the first seed; seed i is the scenario's plus 1000*i")
	flag.Float64Var(&config.scale, "scale", 1, "factor for every count")
	flag.DurationVar(&config.hostPause, "host-pause", 0, "how long every node freezes, once per -pause-interval")
	flag.DurationVar(&config.pauseInterval, "pause-interval", 10*time.Second, "period of -host-pause")
	flag.BoolVar(&config.disablesLimits, "no-limits", false, "run no shortage controller")
	flag.Func("tuning", "changes to bond.Tuning for one row, as ackdelay=10ms,flappenalty=0; repeatable", func(value string) error {
		config.tunings = append(config.tunings, value)
		return nil
	})
	flag.Func("sweep", "also run the built-in cases whose names match this regular expression", func(value string) (err error) {
		config.sweepPattern, err = regexp.Compile(value)
		return err
	})
	flag.TextVar(&config.columnPattern, "columns", regexp.MustCompile("."), "print the columns whose names match this regular expression")
	flag.IntVar(&config.plotCamera, "plot", -1, "print an SVG plot of the camera with this index in the first scenario, not a table")
	flag.Parse()
	if err := printResults(config, flag.Args()); err != nil {
		fmt.Fprintln(os.Stderr, "bondlab:", err)
		os.Exit(1)
	}
}

func loadScenarios(config options, paths []string) ([]row, error) {
	var cases []row
	for _, path := range paths {
		spec, err := scenario.Load(path)
		if err != nil {
			return nil, err
		}
		cases = append(cases, row{spec: spec})
	}
	for _, sweepCase := range slices.Concat(bondlab.ListSweepCases(), bondlab.ListLongOutageCases(), bondlab.ListSharedLinkCases(), bondlab.ListBadModemCases()) {
		if config.sweepPattern == nil || !config.sweepPattern.MatchString(sweepCase.Name) {
			continue
		}
		spec, err := sweepCase.Build()
		if err != nil {
			return nil, err
		}
		cases = append(cases, row{spec: spec, traffic: sweepCase.CrossTraffic})
	}
	if len(cases) == 0 {
		return nil, errors.New("expected a scenario file, or a -sweep pattern that matches a case")
	}
	return cases, nil
}

func printResults(config options, paths []string) error {
	cases, err := loadScenarios(config, paths)
	if err != nil {
		return err
	}
	if config.plotCamera >= 0 {
		return printPlot(cases[0].spec, config.plotCamera)
	}
	return printTable(config, cases)
}

func printTable(config options, cases []row) error {
	if len(config.tunings) == 0 {
		config.tunings = []string{""}
	}
	var rows []*row
	for _, c := range cases {
		if err := c.spec.Scale(config.scale); err != nil {
			return err
		}
		for _, override := range config.tunings {
			rows = append(rows, &row{spec: c.spec, traffic: c.traffic, override: override})
		}
	}
	var group errgroup.Group
	group.SetLimit(runtime.GOMAXPROCS(0))
	for _, r := range rows {
		group.Go(func() error { return r.runSeeds(config) })
	}
	if err := group.Wait(); err != nil {
		return err
	}
	return writeTable(rows, &config.columnPattern)
}

func (r *row) runSeeds(config options) error {
	tuning := bond.DefaultTuning()
	if err := yaml.UnmarshalWithOptions([]byte("{"+strings.ReplaceAll(r.override, "=", ": ")+"}"), &tuning, yaml.Strict()); err != nil {
		return fmt.Errorf("parse tuning %q: %w", r.override, err)
	}
	labOptions := bondlab.Options{
		Tuning:         &tuning,
		HostPause:      config.hostPause,
		PauseInterval:  config.pauseInterval,
		CrossTraffic:   r.traffic,
		DisablesLimits: config.disablesLimits,
	}
	for index := range config.seedCount {
		spec := *r.spec
		spec.Seed += scenario.Seed(seedStride * (config.firstSeed + index))
		if err := bondlab.Run(&spec, labOptions, &r.result); err != nil {
			return fmt.Errorf("run %s: %w", spec.Name, err)
		}
	}
	return nil
}
