package sim

import (
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	"io"
	"slices"
	"strings"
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
	r.profilesNodes = options.ProfilesNodes
	r.emulator = emulator.New(emulator.Config{IsRemote: true, Cells: r.cells, Site: r.site, OnTick: r.recordLag})
	var domains []string
	for index, node := range nodes {
		if !slices.Contains(domains, node.FailureDomain) {
			domains = append(domains, node.FailureDomain)
		}
		r.addNode(node.ID, slices.Index(domains, node.FailureDomain), node.Address).isObserved = index%options.Share.Count == options.Share.Index
	}
	if err := r.checkShare(options.Share, status.Storage.FreeBytes); err != nil {
		return nil, err
	}
	defer r.revokeCameras(ctx)
	if err := r.prepareWorkload(ctx, options.Start); err != nil {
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
	return newResult(spec, options, totals)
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
func (r installedRun) prepareWorkload(ctx context.Context, start time.Time) error {
	group := "simulation-" + strings.ToLower(rand.Text()[:8])
	r.cameraNamePrefix = group + "-"
	if err := r.addCameras(ctx, group); err != nil {
		return err
	}
	retention := r.plan.DrainEnd.Sub(0).Truncate(time.Hour) + retentionMargin
	if err := r.api.SetRetention(ctx, group, retention); err != nil {
		return fmt.Errorf("set the retention of group %q: %w", group, err)
	}
	r.printProgress("set-up: the cameras are in group %q, whose recordings expire after %v", group, retention)
	r.addViewers()
	r.addConsoles()
	if err := r.prepareMemory(float64(len(r.plan.Cameras) * heapBytesPerCamera)); err != nil || start.IsZero() {
		return err
	}
	if time.Now().After(start) {
		return fmt.Errorf("set-up ended %v after the start time; choose a later one", time.Since(start).Round(time.Millisecond))
	}
	clock{media.Now()}.waitUntil(ctx, media.Instant(time.Until(start)))
	return ctx.Err()
}

// revokeCameras also runs after ctx has ended. Its failure does not invalidate the run.
func (r installedRun) revokeCameras(ctx context.Context) {
	ctx, cancel := context.WithTimeout(context.WithoutCancel(ctx), cleanupTimeout)
	defer cancel()
	ids := r.addedCameras
	if len(ids) == 0 {
		return
	}
	if err := r.api.RevokeCameras(ctx, ids...); err != nil {
		r.printProgress("the %d cameras of this run may not be revoked: %v", len(ids), err)
	}
}

// monitorNodes records the scheduled times of the operator's faults. No figure depends on their node.
func (r installedRun) monitorNodes(context.Context) error {
	for _, action := range r.plan.Actions {
		if record := r.nodes[0].record; action.Type.IsNodeFault() {
			record.Faults = append(record.Faults, history.Fault{Type: string(action.Type), Start: action.Start, End: media.Never})
		}
	}
	return nil
}

func (r installedRun) runFault(_ context.Context, action plan.Action) error {
	r.printProgress("cause the %s of %v s now", action.Type, action.At)
	return nil
}

func (r installedRun) listRunningNodes(ctx context.Context) (indexes []int) {
	for index, n := range r.nodes {
		requestContext, cancel := context.WithTimeout(ctx, requestTimeout)
		if r.api.CheckReady(requestContext, n.baseURL) == nil {
			indexes = append(indexes, index)
		}
		cancel()
	}
	return indexes
}

// recordNodeUsage derives CPU time and RSS from the metrics of each node that has an address of its own.
func (r installedRun) recordNodeUsage() {
	duration := float64(r.plan.Scenario.Duration)
	for _, n := range r.nodes {
		if slices.ContainsFunc(r.nodes, func(other *node) bool { return other != n && other.baseURL == n.baseURL }) {
			n.samples = nil
		}
		for i := 1; i < len(n.samples); i++ {
			previous, sample := n.samples[i-1], n.samples[i]
			cpuSeconds := sample.CPUS
			if sample.CPUS >= previous.CPUS { // Otherwise the node has restarted.
				cpuSeconds -= previous.CPUS
			}
			if measuredSeconds := min(sample.TimeS, duration) - max(previous.TimeS, 0); measuredSeconds > 0 {
				n.record.CPUTime += scenario.Seconds(cpuSeconds * measuredSeconds / (sample.TimeS - previous.TimeS)).Duration()
			}
			n.record.PeakRSSBytes = max(n.record.PeakRSSBytes, int64(sample.RSSMiB*(1<<20)))
		}
	}
}
