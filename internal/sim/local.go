package sim

import (
	"context"
	"errors"
	"fmt"
	"io"
	"net/netip"
	"os"
	"strings"
	"sync"
	"time"

	"example.com/fieldcam/internal/config"
	"example.com/fieldcam/internal/media"
	"example.com/fieldcam/internal/sim/emulator"
	"example.com/fieldcam/internal/sim/history"
	"example.com/fieldcam/internal/sim/link"
	"example.com/fieldcam/internal/sim/localcluster"
	"example.com/fieldcam/internal/sim/plan"
	"example.com/fieldcam/internal/sim/report"
	"example.com/fieldcam/internal/sim/s3server"
	"example.com/fieldcam/internal/sim/scenario"
)

const (
	// usageInterval bounds the CPU time and RSS that go unseen when a node crashes.
	usageInterval = 250 * time.Millisecond
	// videoBytesPerProxyWorker is the fleet's rate, per second, whose copies between nodes occupy about a third of a core.
	videoBytesPerProxyWorker = 50e6
	idleDelay                = 5 * time.Second
	idleWindow               = 5 * time.Second
)

// Options are the settings of a local run that are not part of its scenario.
type Options struct {
	// Binary is the fieldcam executable that runs the nodes.
	Binary string
	// DataDirectory is where Run creates, and later removes, a directory for the nodes.
	DataDirectory string
	// HistoryDirectory, LogDirectory and CPUProfilePath name optional outputs.
	HistoryDirectory, LogDirectory, CPUProfilePath string
	// ArchiveObjectDuration replaces the nodes' default archive.object_duration, unless it is 0.
	ArchiveObjectDuration time.Duration
	// MeasuresIdle adds the nodes' CPU time after the verification to the report.
	MeasuresIdle bool
	// ProfilesNodes adds each node's CPU time by subsystem to the report, and its profiles to LogDirectory.
	ProfilesNodes bool
	// Progress receives lines of text from several goroutines.
	Progress io.Writer
}

// localRun is a run on node processes that the simulator starts.
type localRun struct {
	*run
	options           Options
	cluster           *localcluster.Cluster
	archive           *localArchive // nil if the scenario has none
	siteLinks         *siteLinks    // nil if they have no effect
	processes         []*localNode
	snapshotDisksOnce func() error
	// joinMutex makes nodes join in the order of their indexes, and guards startedCount.
	joinMutex    sync.Mutex
	startedCount int
}

// Run runs spec on a new local cluster. An error means that the run did not finish; violations are
// part of the report.
func Run(ctx context.Context, spec *scenario.Scenario, options Options) (_ *report.Report, err error) {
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

	r := &localRun{run: newRun(plan.Build(spec), options.Progress), options: options}
	r.target, r.snapshotDisksOnce, r.profilesNodes = r, sync.OnceValue(r.snapshotDisks), options.ProfilesNodes
	if spec.NeedsNamespace() {
		if err := r.prepareNamespace(); err != nil {
			return nil, err
		}
	}
	if spec.Archive != nil {
		r.archive = &localArchive{}
		if r.archive.Server, err = s3server.Start(ctx, s3server.VersityGW, options.DataDirectory); err != nil {
			return nil, err
		}
		defer func() { err = errors.Join(err, r.archive.Close()) }()
	}
	if err := r.startCluster(ctx); err != nil {
		return nil, err
	}
	defer func() { err = errors.Join(err, r.cluster.Close()) }()
	if err := r.prepareArchive(ctx); err != nil {
		return nil, err
	}
	if err := r.addCameras(ctx, ""); err != nil {
		return nil, err
	}
	if spec.HasViewerLinks() {
		if err := r.openViewerLinks(); err != nil {
			return nil, err
		}
		defer func() { err = errors.Join(err, r.viewerLinks.Close()) }()
	}
	if spec.HasPacketLimits() {
		network, startErr := r.startNodeNetwork()
		if startErr != nil {
			return nil, startErr
		}
		defer func() { err = errors.Join(err, network.Close()) }()
	}
	r.addViewers()
	r.addConsoles()
	if err := r.prepareCapacity(filesystemType); err != nil {
		return nil, err
	}
	if err := errors.Join(r.runWorkload(ctx), r.writeMetricsFiles()); err != nil {
		return nil, err
	}
	if err := r.completeHistory(ctx); err != nil {
		return nil, err
	}
	verificationEnd := r.clock.now()
	result := r.evaluateHistory().Summarize()
	result.Run.DataFilesystem = filesystemType
	if options.MeasuresIdle {
		result.Cost.IdleCoresPerNode = r.measureIdleCores(ctx, verificationEnd)
	}
	return result, errors.Join(ctx.Err(), r.addProfiles(result.Nodes, options.LogDirectory))
}

func (r *localRun) startCluster(ctx context.Context) (err error) {
	spec := r.plan.Scenario
	bytesPerSecond, _ := r.estimateSizes()
	options := localcluster.Options{
		Binary:           r.options.Binary,
		Directory:        r.options.DataDirectory,
		LogDirectory:     r.options.LogDirectory,
		NodeCount:        spec.Nodes,
		SpareNodeCount:   spec.CountAllNodes() - spec.Nodes,
		MemoryMiB:        spec.NodeMemoryMiB,
		ReorderBudgetMiB: spec.ReorderBudgetMiB,
		Partitionable:    spec.HasEvent(scenario.NodePartition),
		Degradable:       spec.HasEvent(scenario.NodeDegrade) && !spec.HasPacketLimits(),
		Configure:        r.configureNode,

		MinProxyWorkerCount: int(bytesPerSecond / videoBytesPerProxyWorker),
		OnProxyLag:          r.recordProxyLag,
	}
	if r.siteLinks = newSiteLinks(spec); r.siteLinks != nil {
		options.FindSiteLink, options.HasSlowSiteLinks = r.siteLinks.findLink, r.siteLinks.hasRateLimit()
	}
	if r.cluster, err = localcluster.Start(ctx, options); err != nil {
		return err
	}
	r.api, r.clientConfig = r.cluster.Client(), r.cluster.ClientConfig()
	emulatorConfig := emulator.Config{
		DirectLanding: spec.Landing == scenario.LandingDirect,
		Cells:         r.cells,
		Site:          r.site,
		NodePorts:     map[netip.AddrPort]*link.NodePort{},
		OnTick:        r.recordLag,
	}
	for index, properties := range r.cluster.Nodes() {
		n := &localNode{
			node:         r.addNode(int(properties.ID), spec.GetSite(index), properties.BaseURL),
			Node:         properties,
			cluster:      r.cluster,
			index:        index,
			activeFaults: map[scenario.EventType]int{},
			restartDisk:  localcluster.DiskKeep,
		}
		if r.options.LogDirectory != "" {
			n.metricsLog = &n.metricsText
		}
		if len(r.plan.Cameras) >= largeFleetSize {
			n.niceIncrement = nodeNiceIncrement
		}
		n.getPID = func() int { return r.cluster.PID(index) }
		n.lowerPriority()
		r.processes = append(r.processes, n)
		emulatorConfig.Nodes = append(emulatorConfig.Nodes, n.IngestAddress)
		if spec.HasEvent(scenario.NodeDegrade) {
			emulatorConfig.NodePorts[n.IngestAddress] = r.cluster.Port(index)
		}
	}
	r.emulator, r.startedCount = emulator.New(emulatorConfig), spec.Nodes
	for _, n := range r.processes[spec.Nodes:] {
		r.emulator.SetNodeAvailable(n.index, false)
		n.activeFaults[scenario.NodeAdd] = 1
		n.record.Faults = []history.Fault{{Type: history.FaultBeforeJoin, End: media.Never, Recovered: media.Never}}
	}
	return nil
}

func (r *localRun) configureNode(index int, node *config.Node) {
	if spec := r.plan.Scenario; spec.Sites != nil {
		node.FailureDomain = fmt.Sprint("site", spec.GetSite(index))
	}
	r.configureArchive(node)
}

// listRunningNodes returns the indexes of the nodes that have a process that is not paused.
func (r *localRun) listRunningNodes(context.Context) (indexes []int) {
	for _, n := range r.processes {
		if n.isRunning() {
			indexes = append(indexes, n.index)
		}
	}
	return indexes
}

// writeMetricsFiles writes each node's samples beside its log, if the logs are kept.
func (r *localRun) writeMetricsFiles() (err error) {
	for _, n := range r.processes {
		if n.metricsText.Len() > 0 {
			err = errors.Join(err, os.WriteFile(strings.TrimSuffix(n.LogFile, ".log")+".metrics", n.metricsText.Bytes(), 0o644))
		}
	}
	return err
}

// completeHistory reads the recordings back, and writes the history if it is kept.
func (r *localRun) completeHistory(ctx context.Context) error {
	r.printProgress("verification: reading the data directories")
	if err := r.waitForRepair(ctx); err != nil {
		return err
	}
	if err := r.replayAllCameras(ctx); err != nil {
		return err
	}
	if err := r.recordHoldings(); err != nil {
		return err
	}
	r.recordFinalNodeStates()
	for _, n := range r.processes {
		r.recordPortUsage(n)
	}
	if r.options.HistoryDirectory == "" {
		return nil
	}
	return r.history.Write(r.options.HistoryDirectory)
}
