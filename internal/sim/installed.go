package sim

import (
	"context"
	"crypto/rand"
	"encoding/hex"
	"errors"
	"fmt"
	"io"
	"os"
	"slices"
	"strings"
	"sync"
	"time"

	"example.com/fieldcam/client"
	"example.com/fieldcam/internal/media"
	"example.com/fieldcam/internal/sim/emulator"
	"example.com/fieldcam/internal/sim/history"
	"example.com/fieldcam/internal/sim/plan"
	"example.com/fieldcam/internal/sim/report"
	"example.com/fieldcam/internal/sim/scenario"
)

const (
	// retentionMargin is how long an installed cluster keeps the recordings beyond the run's length.
	retentionMargin = 24 * time.Hour
	cleanupTimeout  = time.Minute
	// manualRecoveryTime is how long a node may take to be ready after the scheduled end of an operator's fault.
	manualRecoveryTime = 10 * time.Second
	// finalStatusTime lets the agents, which send a status each second, report that they have no backlog.
	finalStatusTime = 3 * time.Second
)

// InstalledOptions are the settings of a run on an installed cluster.
type InstalledOptions struct {
	// Client has an administrator's token.
	Client client.Config
	Share  plan.Share
	// Start is when warm-up begins on every load host. If it is zero, that is after set-up.
	Start time.Time
	// ProfilesNodes adds the CPU time by subsystem of the nodes that this share observes. ProfileDirectory, if set, receives their profiles.
	ProfilesNodes    bool
	ProfileDirectory string
	// Progress receives lines of text from several goroutines.
	Progress io.Writer
}

// installedRun is a run on nodes that the simulator reaches only as their clients do.
type installedRun struct{ *run }

// RunInstalled runs one share of spec. It adds cameras in a new group, whose recordings expire, and
// revokes them at the end. It changes nothing else: node events are left to the operator.
func RunInstalled(ctx context.Context, spec *scenario.Scenario, options InstalledOptions) (*Result, error) {
	if options.Share.Count > 1 && spec.HasEvent(scenario.SiteLimit) {
		return nil, fmt.Errorf("the queue of a %s event needs one load host, and the run has %d", scenario.SiteLimit, options.Share.Count)
	}
	if spec.HasViewerLinks() {
		return nil, errors.New("a viewer group with link needs a local cluster")
	}
	if options.ProfileDirectory != "" {
		if err := os.MkdirAll(options.ProfileDirectory, 0o755); err != nil {
			return nil, err
		}
	}
	if spec.Archive != nil {
		return nil, errors.New("a scenario with archive needs a local cluster; an installed cluster uses its own archive settings")
	}
	api, err := client.New(options.Client)
	if err != nil {
		return nil, err
	}
	defer api.Close()
	status, err := api.GetStatus(ctx)
	if err != nil {
		return nil, err
	}
	nodes := slices.DeleteFunc(status.Nodes, func(node client.NodeStatus) bool { return node.VoterOnly })
	spec = new(*spec)
	spec.Nodes = len(nodes)
	r := installedRun{newRun(plan.Build(spec).SelectShare(options.Share), options.Progress)}
	if options.Share.Index > 0 {
		clear(r.cells)
	}
	r.target, r.api, r.clientConfig, r.idleTime = r, api, options.Client, finalStatusTime
	r.share, r.profilesNodes, r.history.LacksHoldings = options.Share, options.ProfilesNodes, true
	r.emulator = emulator.New(emulator.Config{IsRemote: true, Cells: r.cells, Site: r.site, OnTick: r.recordLag})
	r.addInstalledNodes(nodes)
	result, err := newResult(spec, options)
	if err != nil {
		return nil, err
	}
	// The shares of a run need one group and one series of names, since each console shows the cameras of all.
	suffix := strings.ToLower(rand.Text()[:8])
	if !options.Start.IsZero() {
		suffix = hex.EncodeToString(result.RunDigest[:4])
	}
	if err := r.checkShare(options.Share, status.Storage.FreeBytes); err != nil {
		return nil, err
	}
	defer r.revokeCameras(ctx)
	if err := r.prepareWorkload(ctx, "simulation-"+suffix, options.Start); err != nil {
		return nil, err
	}
	if err := r.runWorkload(ctx); err != nil {
		return nil, err
	}
	if err := r.replayAllCameras(ctx); err != nil {
		return nil, err
	}
	r.recordNodeUsage()
	totals := r.evaluateHistory()
	totals.Counts.Run.LoadHostCount = options.Share.Count
	totals.AcknowledgedCount, totals.ArchiveOnlyCount = 0, 0 // The data directories were not read.
	totals.Counts.MarkUnchecked(report.UnderReplicated, report.MemoryBudget, report.NodeCrash)
	if err := r.addProfiles(totals.Counts.Nodes, options.ProfileDirectory); err != nil {
		return nil, err
	}
	result.Totals = totals
	return result, nil
}

// addInstalledNodes numbers the sites in the order of their names. Each node's metrics are read by one share.
func (r installedRun) addInstalledNodes(nodes []client.NodeStatus) {
	var domains []string
	for _, node := range nodes {
		domains = append(domains, node.FailureDomain)
	}
	slices.Sort(domains)
	domains = slices.Compact(domains)
	for index, node := range nodes {
		n := r.addNode(node.ID, slices.Index(domains, node.FailureDomain), node.Address)
		hasOwnAddress := !slices.ContainsFunc(nodes, func(other client.NodeStatus) bool { return other.ID != node.ID && other.Address == node.Address })
		n.isObserved = hasOwnAddress && index%r.share.Count == r.share.Index
	}
}

// checkShare refuses a run that would use more than half of the free space, which real cameras need.
func (r installedRun) checkShare(share plan.Share, freeBytes int64) error {
	if len(r.plan.Cameras) == 0 {
		return fmt.Errorf("share %d of %d has no camera; use fewer load hosts", share.Index+1, share.Count)
	}
	if _, dataBytes := r.estimateSizes(); dataBytes*float64(share.Count) > float64(freeBytes)/2 {
		return fmt.Errorf("%d shares of %.1f GB exceed half of the cluster's %.1f GB of free space", share.Count, dataBytes/1e9, float64(freeBytes)/1e9)
	}
	return nil
}

// prepareWorkload adds the cameras and viewers, and waits until start.
func (r installedRun) prepareWorkload(ctx context.Context, group string, start time.Time) error {
	r.cameraNamePrefix = group + "-"
	if err := r.addCameras(ctx, group); err != nil {
		return err
	}
	retention := r.plan.DrainEnd.Sub(0).Truncate(time.Hour) + retentionMargin
	groups := []string{group}
	if r.hasOnDemandCameras() {
		groups = append(groups, r.onDemandGroup)
	}
	for _, name := range groups {
		if err := retryRequest(ctx, func(ctx context.Context) error { return r.api.SetRetention(ctx, name, retention) }); err != nil {
			return fmt.Errorf("set the retention of group %q: %w", name, err)
		}
	}
	r.printProgress("set-up: the cameras are in the groups %q, whose recordings expire after %v", groups, retention)
	r.addViewers()
	r.addConsoles()
	if err := r.prepareMemory(float64(len(r.plan.Cameras) * heapBytesPerCamera)); err != nil || start.IsZero() {
		return err
	}
	if time.Now().After(start) {
		return fmt.Errorf("set-up ended %v after the start time; choose a later one", time.Since(start).Round(time.Millisecond))
	}
	r.printProgress("set-up: ready, %v before the start time", time.Until(start).Round(time.Second))
	clock{media.Now()}.waitUntil(ctx, media.Instant(time.Until(start)))
	return ctx.Err()
}

// revokeCameras also runs after ctx has ended. Its failure does not invalidate the run.
func (r installedRun) revokeCameras(ctx context.Context) {
	ctx, cancel := context.WithTimeout(context.WithoutCancel(ctx), cleanupTimeout)
	defer cancel()
	for ids := range slices.Chunk(r.addedCameras, camerasPerRequest) {
		if err := r.api.RevokeCameras(ctx, ids...); err != nil {
			r.printProgress("%d cameras of this run may not be revoked: %v", len(ids), err)
		}
	}
}

// monitorNodes records the scheduled times of the operator's faults.
func (r installedRun) monitorNodes(context.Context) error {
	for _, action := range r.plan.Actions {
		end := getFaultEnd(action, action.Start)
		if action.Type == scenario.SiteLink {
			r.history.LinkFaults = append(r.history.LinkFaults, &history.LinkFault{Sites: [2]int(action.Sites), Start: action.Start, End: end})
		}
		if !action.Type.IsNodeFault() {
			continue
		}
		fault := history.Fault{Type: string(action.Type), Disk: action.Disk, Start: action.Start, End: end, Recovered: end, IsSiteWide: action.Site != nil}
		if end != media.Never {
			fault.Recovered = end.Add(manualRecoveryTime)
		}
		indexes := []int{int(action.Node)}
		if action.Site != nil {
			indexes = r.listSiteNodes(*action.Site)
		}
		if len(indexes) == 0 || indexes[0] < 0 || indexes[0] >= len(r.nodes) {
			indexes, fault.IsNodeUnknown = []int{0}, true
		}
		for _, index := range indexes {
			r.nodes[index].record.Faults = append(r.nodes[index].record.Faults, fault)
		}
	}
	return nil
}

func (r installedRun) runFault(_ context.Context, action plan.Action) error {
	r.printProgress("cause the %s of %v s now", action.Type, action.At)
	return nil
}

func (r installedRun) listRunningNodes(ctx context.Context) (indexes []int) {
	ctx, cancel := context.WithTimeout(ctx, requestTimeout)
	defer cancel()
	isReady := make([]bool, len(r.nodes))
	var checks sync.WaitGroup
	for index, n := range r.nodes {
		checks.Go(func() { isReady[index] = r.api.CheckReady(ctx, n.baseURL) == nil })
	}
	checks.Wait()
	for index := range r.nodes {
		if isReady[index] {
			indexes = append(indexes, index)
		}
	}
	return indexes
}

// recordNodeUsage derives CPU time and RSS from the metrics of each observed node.
func (r installedRun) recordNodeUsage() {
	duration := float64(r.plan.Scenario.Duration)
	for _, n := range r.nodes {
		n.record.CPUTime = interpolateCPUTime(n.samples, 0, duration)
		isDown := func(fault history.Fault) bool {
			return fault.Start < r.plan.Measured.End && r.plan.Measured.End <= fault.End
		}
		if !slices.ContainsFunc(n.record.Faults, isDown) {
			n.record.FinalCPUTime = interpolateCPUTime(n.samples, max(duration-history.FinalWindow.Seconds(), 0), duration)
		}
		for _, sample := range n.samples {
			n.record.PeakRSSBytes = max(n.record.PeakRSSBytes, int64(sample.RSSMiB*(1<<20)))
		}
	}
}

// interpolateCPUTime returns the CPU time that samples show from startS to endS.
func interpolateCPUTime(samples []report.NodeSample, startS, endS float64) (total time.Duration) {
	for i := 1; i < len(samples); i++ {
		previous, sample := samples[i-1], samples[i]
		cpuSeconds := sample.CPUS
		if sample.CPUS >= previous.CPUS { // Otherwise the node has restarted.
			cpuSeconds -= previous.CPUS
		}
		if overlap := min(sample.TimeS, endS) - max(previous.TimeS, startS); overlap > 0 {
			total += scenario.Seconds(cpuSeconds * overlap / (sample.TimeS - previous.TimeS)).Duration()
		}
	}
	return total
}
