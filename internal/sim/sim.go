// Package sim runs a scenario: it drives real node processes, its own or installed ones, with real
// agents and viewers, injects the events, and checks the recorded history.
//
// No product package imports it. A run owns every goroutine and process that it starts, and all have
// ended when it returns.
package sim

import (
	"context"
	"fmt"
	"io"
	"os"
	"runtime"
	"slices"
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
	"example.com/fieldcam/internal/sim/plan"
	"example.com/fieldcam/internal/sim/report"
	"example.com/fieldcam/internal/sim/timing"
)

// requestTimeout bounds the simulator's own status and metrics requests.
const requestTimeout = 5 * time.Second

// target is the cluster under test.
type target interface {
	// monitorNodes runs from the start of warm-up until ctx ends.
	monitorNodes(ctx context.Context) error
	// runFault performs a node event from its start to its end.
	runFault(ctx context.Context, action plan.Action) error
	listRunningNodes(ctx context.Context) (indexes []int)
}

// node is what the simulator observes of a node of any target.
type node struct {
	baseURL string
	// id is the node's ID in the cluster.
	id int
	// isObserved is set if this process samples the node's metrics.
	isObserved bool
	record     *history.Node
	samples    []report.NodeSample
	profiles   []nodeProfile
	// getPID is nil for a node on another host.
	getPID func() int
	// metricsLog receives the text of each sample.
	metricsLog io.Writer
}

// run is the state of one simulation.
type run struct {
	progress   io.Writer
	plan       *plan.Plan
	history    *history.History
	share      plan.Share
	clock      clock
	setupStart time.Time
	// idleTime is how long the agents stay connected after the drain.
	idleTime      time.Duration
	profilesNodes bool

	target       target
	nodes        []*node
	api          *client.Client
	clientConfig client.Config
	emulator     *emulator.Emulator
	cells        link.Cells
	site         link.Site
	recorders    []*deviceRecorder // By camera index; clones are not included.
	viewers      []*viewer
	viewerLinks  *emulator.ViewerLinks // nil if no viewer has a link
	consoles     []*console
	// addedCameras includes those that never connect.
	addedCameras []client.CameraID
	// onDemandGroup is the cluster's group for the cameras with that policy.
	onDemandGroup string
	// cameraNamePrefix and a camera's index in the whole plan make its name.
	cameraNamePrefix string
	// timelineMutex guards the cameras' Timelines while the workload runs.
	timelineMutex sync.Mutex

	// pendingActionCount is the number of actions for which the drain waits.
	pendingActionCount atomic.Int64
	ownUsage           processUsage
	ownCPUTime         time.Duration
	// lagMutex guards the lag of the cameras' event loops and of the proxies, and the start of clock.
	lagMutex      sync.Mutex
	lag, proxyLag report.Distribution
}

func newRun(runPlan *plan.Plan, progress io.Writer) *run {
	r := &run{progress: progress, plan: runPlan, share: plan.Share{Count: 1}, setupStart: time.Now()}
	r.cameraNamePrefix = "camera-"
	r.cells, r.site = link.NewCells(runPlan.Scenario), link.NewSite(runPlan.Scenario)
	r.history = &history.History{
		WarmupEnd:       runPlan.Measured.Start,
		CaptureEnd:      runPlan.Measured.End,
		NodeMemoryBytes: int64(runPlan.Scenario.NodeMemoryMiB) << 20,
	}
	r.printProgress("set-up: %d nodes, %d cameras, %d viewers", runPlan.Scenario.Nodes, len(runPlan.Cameras), len(runPlan.Viewers))
	return r
}

func (r *run) addNode(id, site int, baseURL string) *node {
	n := &node{baseURL: baseURL, id: id, isObserved: true, record: &history.Node{Site: site}, metricsLog: io.Discard}
	r.nodes, r.history.Nodes = append(r.nodes, n), append(r.history.Nodes, n.record)
	return n
}

// findNodeIndex returns the index of the node with the given ID, or -1.
func (r *run) findNodeIndex(id int) int {
	return slices.IndexFunc(r.nodes, func(n *node) bool { return n.id == id })
}

// listSiteNodes returns the indexes of the nodes of site.
func (r *run) listSiteNodes(site int) (indexes []int) {
	for index, n := range r.nodes {
		if n.record.Site == site {
			indexes = append(indexes, index)
		}
	}
	return indexes
}

// getClientConfig returns the configuration of a client that tries the given nodes in order.
func (r *run) getClientConfig(nodeIndexes []int) client.Config {
	config := r.clientConfig
	config.Addresses = nil
	for _, index := range nodeIndexes {
		config.Addresses = append(config.Addresses, r.nodes[index].baseURL)
	}
	return config
}

// evaluateHistory checks the complete history, and adds the figures of the processes.
func (r *run) evaluateHistory() *check.Totals {
	totals := check.Evaluate(r.history, func(index int, getWeight func(media.Instant) int) int {
		camera := r.plan.Cameras[index]
		return bound.CountOnTime(camera.ListNominalFrames(r.plan.Measured.End), camera.Paths, getWeight)
	})
	totals.Time = *timing.MeasurePhases(r.plan, r.history)
	for index, n := range r.nodes {
		totals.Counts.Nodes[index].Samples = n.samples
	}
	_, peakRSSBytes := r.ownUsage.update(os.Getpid())
	totals.Counts.Run = report.Run{Scenario: r.plan.Scenario.Name, Seed: int64(r.plan.Scenario.Seed), CPUCount: runtime.NumCPU()}
	totals.Counts.Simulator = report.Simulator{
		Cores:         r.ownCPUTime.Seconds() / float64(r.plan.Scenario.Duration),
		LagMs:         r.summarizeLag(),
		PeakRSSMiB:    report.ToMiB(peakRSSBytes),
		RefusedPorts:  r.emulator.CountRefusedPorts(),
		SetupS:        r.history.Origin.Time().Sub(r.setupStart).Seconds(),
		VerificationS: r.clock.now().Sub(r.history.End).Seconds(),
	}
	return totals
}

func (r *run) printProgress(format string, arguments ...any) {
	fmt.Fprintf(r.progress, format+"\n", arguments...)
}
