package sim

import (
	"context"
	"slices"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"

	"example.com/fieldcam/internal/media"
	"example.com/fieldcam/internal/sim/history"
	"example.com/fieldcam/internal/sim/link"
	"example.com/fieldcam/internal/sim/localcluster"
	"example.com/fieldcam/internal/sim/plan"
	"example.com/fieldcam/internal/sim/scenario"
)

const (
	// landingRemovalDelay is how long a load balancer takes to remove a node that is not ready.
	landingRemovalDelay = 2 * time.Second
	nodePollInterval    = 50 * time.Millisecond
)

// runFault performs an event on the nodes, their network or their archive.
func (r *localRun) runFault(ctx context.Context, action plan.Action) error {
	switch action.Type {
	case scenario.ArchiveOutage:
		return r.runArchiveOutage(ctx, action)
	case scenario.SiteLink:
		return r.runSiteLinkEvent(ctx, action)
	case scenario.NodeAdd:
		return r.addNodes(ctx, action.Count)
	}
	indexes := r.selectNodes(ctx, action)
	if len(indexes) == 0 {
		return nil
	}
	// A fault at the very end of warm-up follows the snapshot.
	if err := r.snapshotDisksOnce(); err != nil {
		return err
	}
	start := r.clock.now()
	r.printProgress("%s of nodes %v at %.1f s", action.Type, indexes, start.Sub(r.plan.Measured.Start).Seconds())
	var group errgroup.Group
	if action.Type == scenario.NodePartition {
		heal, err := r.cluster.Isolate(indexes...)
		if err != nil {
			return err
		}
		group.Go(func() error {
			if r.waitWithinDrain(ctx, getFaultEnd(action, start)) {
				heal()
			}
			return nil
		})
	}
	for _, index := range indexes {
		group.Go(func() error { return r.runNodeFault(ctx, r.processes[index], action, start) })
	}
	return group.Wait()
}

func getFaultEnd(action plan.Action, start media.Instant) media.Instant {
	if action.Duration == nil {
		return media.Never
	}
	return start.Add(action.Duration.Duration())
}

// waitWithinDrain sleeps until end. It returns false if ctx ends, and at once if end is after the drain. A fault with such an end is permanent.
func (r *run) waitWithinDrain(ctx context.Context, end media.Instant) bool {
	return end <= r.plan.DrainEnd && r.clock.waitUntil(ctx, end)
}

func (r *localRun) runNodeFault(ctx context.Context, n *localNode, action plan.Action, start media.Instant) error {
	faultIndex, err := n.beginFault(action, start)
	if err != nil {
		return err
	}
	end, removalTime := getFaultEnd(action, start), start.Add(landingRemovalDelay)
	switch action.Type {
	case scenario.NodeStop:
		removal := time.AfterFunc(landingRemovalDelay, func() { r.emulator.SetNodeAvailable(n.index, false) })
		defer removal.Stop()
		if err := n.cluster.Stop(ctx, n.index); err != nil || ctx.Err() != nil {
			return ignoreCancellation(ctx, err)
		}
		if end = getFaultEnd(action, r.clock.now()); end < removalTime {
			removal.Stop()
		}
	case scenario.NodeDegrade:
		faultContext, cancel := context.WithTimeout(ctx, end.Sub(r.clock.now()))
		for removalTime = media.Never; r.clock.waitUntil(faultContext, r.clock.now().Add(nodePollInterval)); {
			r.updateLanding(faultContext, n, &removalTime)
		}
		cancel()
	case scenario.NodeKill, scenario.NodePause:
		if end >= removalTime && r.clock.waitUntil(ctx, removalTime) {
			r.emulator.SetNodeAvailable(n.index, false)
		}
	}
	if !r.waitWithinDrain(ctx, end) {
		return nil
	}
	if err := n.endFault(action, faultIndex, end); err != nil {
		return err
	}
	if action.Type == scenario.NodePartition {
		n.recordRecovery(faultIndex, end)
	} else {
		r.restoreLanding(ctx, n, faultIndex, removalTime)
	}
	return nil
}

func ignoreCancellation(ctx context.Context, err error) error {
	if ctx.Err() != nil {
		return nil
	}
	return err
}

// addNodes joins and starts the next count nodes, and waits until they are ready.
func (r *localRun) addNodes(ctx context.Context, count int) error {
	var group sync.WaitGroup
	defer group.Wait()
	r.joinMutex.Lock()
	defer r.joinMutex.Unlock()
	for range count {
		n := r.processes[r.startedCount]
		r.startedCount++
		if err := r.cluster.AddNode(ctx, n.index); err != nil {
			return ignoreCancellation(ctx, err)
		}
		r.printProgress("node %d joined at %.1f s", n.index, r.clock.now().Sub(r.plan.Measured.Start).Seconds())
		n.lowerPriority()
		if err := n.endFault(plan.Action{Event: scenario.Event{Type: scenario.NodeAdd}}, 0, r.clock.now()); err != nil {
			return err
		}
		group.Go(func() { r.restoreLanding(ctx, n, 0, 0) })
	}
	return nil
}

func (n *localNode) newDegradation(action plan.Action) link.Degradation {
	event := action.Event
	degradation := link.Degradation{Delay: scenario.Milliseconds(event.ExtraDelayMs), Jitter: scenario.Milliseconds(event.JitterMs)}
	if event.MbitS != nil {
		degradation.BytesPerSecond = scenario.BytesPerSecond(*event.MbitS * 1000)
	}
	if event.PacketsPerS != nil {
		degradation.Packets = link.NewPacketLimit(event, action.Seed.Derive("node", n.index))
	}
	return degradation
}

// selectNodes returns the indexes of the nodes that action names, or nil if the run ends before a camera has an owner.
func (r *localRun) selectNodes(ctx context.Context, action plan.Action) []int {
	switch {
	case action.Site != nil:
		return slices.DeleteFunc(r.listSiteNodes(*action.Site), func(index int) bool { return !r.processes[index].hasStarted() })
	case action.Node != scenario.BusiestNode:
		r.clock.pollUntil(ctx, r.plan.DrainEnd, nodePollInterval, r.processes[action.Node].hasStarted)
		return []int{int(action.Node)}
	}
	for {
		for _, camera := range r.plan.ListCamerasByFeedCount(action.Start) {
			requestContext, cancel := context.WithTimeout(ctx, requestTimeout)
			detail, err := r.api.GetCamera(requestContext, r.history.Cameras[camera].ID)
			cancel()
			if err != nil {
				break
			}
			if index := r.findNodeIndex(detail.OwnerNode); index >= 0 {
				return []int{index}
			}
		}
		if !r.clock.waitUntil(ctx, r.clock.now().Add(nodePollInterval)) {
			return nil
		}
	}
}

// beginFault returns the fault's index in the node's history.
func (n *localNode) beginFault(action plan.Action, start media.Instant) (faultIndex int, err error) {
	n.faultMutex.Lock()
	defer n.faultMutex.Unlock()
	n.activeFaults[action.Type]++
	switch action.Type {
	case scenario.NodeKill:
		if action.Disk != scenario.DiskKeep {
			n.restartDisk = localcluster.Disk(action.Disk)
		}
		n.updateUsage()
		err = n.cluster.Kill(n.index)
	case scenario.NodePause:
		err = n.cluster.Pause(n.index)
	case scenario.NodeDegrade:
		n.cluster.Port(n.index).AddDegradation(n.newDegradation(action))
	}
	n.record.Faults = append(n.record.Faults, history.Fault{
		Type: string(action.Type), Disk: action.Disk, Start: start, End: media.Never, Recovered: media.Never, IsSiteWide: action.Site != nil,
		BytesPerSecond: n.newDegradation(action).BytesPerSecond,
	})
	return len(n.record.Faults) - 1, err
}

// endFault undoes a fault, unless another of the same type is still in effect.
func (n *localNode) endFault(action plan.Action, faultIndex int, end media.Instant) error {
	n.faultMutex.Lock()
	defer n.faultMutex.Unlock()
	n.record.Faults[faultIndex].End = end
	if action.Type == scenario.NodeDegrade {
		n.cluster.Port(n.index).RemoveDegradation(n.newDegradation(action))
	}
	if n.activeFaults[action.Type]--; n.activeFaults[action.Type] > 0 {
		return nil
	}
	switch action.Type {
	case scenario.NodeKill, scenario.NodeStop:
		if n.countExitFaults() > 0 {
			return nil
		}
		disk := n.restartDisk
		n.restartDisk = localcluster.DiskKeep
		if err := n.cluster.Restart(n.index, disk); err != nil {
			return err
		}
		n.lowerPriority()
		if n.activeFaults[scenario.NodePause] == 0 {
			return nil
		}
		return n.cluster.Pause(n.index)
	case scenario.NodePause:
		return n.cluster.Resume(n.index)
	default:
		return nil
	}
}

// snapshotDisks copies the disks of the nodes that an event may restart with an old disk.
func (r *localRun) snapshotDisks() error {
	var indexes []int
	for _, action := range r.plan.Actions {
		if action.Disk != scenario.DiskOld {
			continue
		}
		if action.Node == scenario.BusiestNode {
			return r.cluster.SnapshotDisks()
		}
		if action.Site != nil {
			indexes = append(indexes, r.listSiteNodes(*action.Site)...)
		} else {
			indexes = append(indexes, int(action.Node))
		}
	}
	if len(indexes) == 0 {
		return nil
	}
	return r.cluster.SnapshotDisks(indexes...)
}
