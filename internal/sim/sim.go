// Package sim runs a scenario: it starts real node processes, drives them with real agents and
// viewers over loopback sockets, injects the events, and checks the recorded history.
//
// No product package imports it. Run owns every goroutine and process that it starts, and all have
// ended when it returns.
package sim

import (
	"context"
	"errors"
	"fmt"
	"io"
	"os"
	"runtime"
	"sync"
	"sync/atomic"
	"time"

	"example.com/fieldcam/client"
	"example.com/fieldcam/internal/media"
	"example.com/fieldcam/internal/sim/bound"
	"example.com/fieldcam/internal/sim/check"
	"example.com/fieldcam/internal/sim/emulator"
	"example.com/fieldcam/internal/sim/history"
	"example.com/fieldcam/internal/sim/link"
	"example.com/fieldcam/internal/sim/localcluster"
	"example.com/fieldcam/internal/sim/plan"
	"example.com/fieldcam/internal/sim/report"
	"example.com/fieldcam/internal/sim/scenario"
)

// requestTimeout bounds the simulator's own status and metrics requests.
const requestTimeout = 5 * time.Second

// Options are the settings of a run that are not part of its scenario.
type Options struct {
	// Binary is the fieldcam executable that runs the nodes.
	Binary string
	// DataDirectory is where Run creates, and later removes, a directory for the nodes.
	DataDirectory string
	// HistoryDirectory, LogDirectory and CPUProfilePath name optional outputs.
	HistoryDirectory, LogDirectory, CPUProfilePath string
	// Progress receives lines of text from several goroutines.
	Progress io.Writer
}

// run is the state of one simulation.
type run struct {
	options Options
	plan    *plan.Plan
	history *history.History
	clock   clock

	cluster      *localcluster.Cluster
	nodes        []*node
	api          *client.Client
	clientConfig client.Config
	emulator     *emulator.Emulator
	cells        link.Cells
	recorders    []*deviceRecorder // By camera index; clones are not included.
	viewers      []*viewer

	snapshotDisksOnce func() error
	// pendingActionCount is the number of actions for which the drain waits.
	pendingActionCount atomic.Int64
	ownUsage           processUsage
	ownCPUTime         time.Duration
	lagMutex           sync.Mutex
	lag                report.Distribution
}

// Run runs spec. An error means that the run did not finish; violations are part of the report.
func Run(ctx context.Context, spec *scenario.Scenario, options Options) (_ *report.Report, err error) {
	setupStart := time.Now()
	if err := createDirectories(options); err != nil {
		return nil, err
	}
	filesystemType, err := findFilesystemType(options.DataDirectory)
	if err != nil {
		return nil, err
	}
	stopProfile, err := startCPUProfile(options.CPUProfilePath)
	if err != nil {
		return nil, err
	}
	defer func() { err = errors.Join(err, stopProfile()) }()

	r := &run{options: options, plan: plan.Build(spec), cells: link.NewCells(spec)}
	r.snapshotDisksOnce = sync.OnceValue(r.snapshotDisks)
	r.history = &history.History{
		WarmupEnd: r.plan.Measured.Start, CaptureEnd: r.plan.Measured.End, NodeMemoryBytes: int64(spec.NodeMemoryMiB) << 20,
	}
	r.printProgress("set-up: %d nodes, %d cameras, %d viewers", spec.Nodes, len(r.plan.Cameras), len(r.plan.Viewers))
	if err := r.startCluster(ctx); err != nil {
		return nil, err
	}
	defer func() { err = errors.Join(err, r.cluster.Close()) }()
	if err := r.addCameras(ctx); err != nil {
		return nil, err
	}
	r.addViewers()
	if err := r.prepareCapacity(filesystemType); err != nil {
		return nil, err
	}
	setupTime := time.Since(setupStart)

	if err := errors.Join(r.runWorkload(ctx), r.writeMetricsFiles()); err != nil {
		return nil, err
	}
	result, err := r.verifyHistory(ctx)
	if err != nil {
		return nil, err
	}
	result.Simulator.SetupS = setupTime.Seconds()
	result.Run = report.Run{Scenario: spec.Name, Seed: int64(spec.Seed), CPUCount: runtime.NumCPU(), DataFilesystem: filesystemType}
	return result, nil
}

// verifyHistory reads the recordings back, and computes the report.
func (r *run) verifyHistory(ctx context.Context) (*report.Report, error) {
	r.printProgress("verification: reading the data directories")
	if err := r.waitForRepair(ctx); err != nil {
		return nil, err
	}
	r.printProgress("verification: replaying %d cameras", len(r.history.Cameras))
	if err := r.replayAllCameras(ctx); err != nil {
		return nil, err
	}
	r.recordFinalNodeStates()
	if r.options.HistoryDirectory != "" {
		if err := r.history.Write(r.options.HistoryDirectory); err != nil {
			return nil, err
		}
	}
	result := check.Evaluate(r.history, func(index int, getWeight func(media.Instant) int) int {
		camera := r.plan.Cameras[index]
		return bound.CountOnTime(camera.ListNominalFrames(r.plan.Measured.End), camera.Paths, getWeight)
	})
	r.addNodeMetrics(result)
	_, peakRSSBytes := r.ownUsage.update(os.Getpid())
	result.Simulator = report.Simulator{
		Cores:         r.ownCPUTime.Seconds() / float64(r.plan.Scenario.Duration),
		LagMs:         r.lag.Summarize(),
		PeakRSSMiB:    report.ToMiB(peakRSSBytes),
		VerificationS: r.clock.now().Sub(r.history.End).Seconds(),
	}
	return result, nil
}

func (r *run) printProgress(format string, arguments ...any) {
	fmt.Fprintf(r.options.Progress, format+"\n", arguments...)
}
