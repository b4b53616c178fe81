package sim

import (
	"context"
	"slices"
	"time"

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

// runFault treats a fault that would outlast the drain as permanent.
func (r *localRun) runFault(ctx context.Context, action plan.Action) error {
	if action.Type == scenario.ArchiveOutage {
		return r.runArchiveOutage(ctx, action)
	}
	n := r.selectNode(ctx, action)
	if n == nil {
		return nil
	}
	// A fault at the very end of warm-up follows the snapshot.
	if err := r.snapshotDisksOnce(); err != nil {
		return err
	}
	start, end := r.clock.now(), media.Never
	if action.Duration != nil {
		end = start.Add(action.Duration.Duration())
	}
	faultIndex, err := n.beginFault(action, start)
	if err != nil {
		return err
	}
	r.printProgress("%s of node %d at %.1f s", action.Type, n.index, start.Sub(r.plan.Measured.Start).Seconds())
	removalTime := start.Add(landingRemovalDelay)
	switch {
	case action.Type == scenario.NodeDegrade:
		faultContext, cancel := context.WithTimeout(ctx, end.Sub(r.clock.now()))
		for removalTime = media.Never; r.clock.waitUntil(faultContext, r.clock.now().Add(nodePollInterval)); {
			r.updateLanding(faultContext, n, &removalTime)
		}
		cancel()
	case action.Type != scenario.NodePartition && end >= removalTime && r.clock.waitUntil(ctx, removalTime):
		r.emulator.SetNodeAvailable(n.index, false)
	}
	if end > r.plan.DrainEnd || !r.clock.waitUntil(ctx, end) {
		return nil
	}
	if err := n.endFault(action, faultIndex, end); err != nil {
		return err
	}
	if action.Type != scenario.NodePartition {
		r.restoreLanding(ctx, n, removalTime)
	}
	return nil
}

// restoreLanding puts a restarted or resumed node back in the draw once it passes its readiness
// check, as a load balancer does. Until then the node is out of the draw from removalTime on.
func (r *localRun) restoreLanding(ctx context.Context, n *localNode, removalTime media.Instant) {
	r.clock.pollUntil(ctx, r.plan.DrainEnd, nodePollInterval, func() bool {
		return r.updateLanding(ctx, n, &removalTime) || !slices.Contains(r.listRunningNodes(ctx), n.index)
	})
}

// updateLanding checks the node's readiness once. removalTime is when the node leaves the draw
// unless it passes a check, and media.Never after one that it has passed.
func (r *localRun) updateLanding(ctx context.Context, n *localNode, removalTime *media.Instant) (isReady bool) {
	ctx, cancel := context.WithTimeout(ctx, landingRemovalDelay)
	defer cancel()
	if isReady = r.api.CheckReady(ctx, n.BaseURL) == nil; isReady {
		*removalTime = media.Never
	} else {
		*removalTime = min(*removalTime, r.clock.now().Add(landingRemovalDelay))
	}
	r.emulator.SetNodeAvailable(n.index, r.clock.now() < *removalTime)
	return isReady
}

func newDegradation(event scenario.Event) link.Degradation {
	degradation := link.Degradation{Delay: scenario.Milliseconds(event.ExtraDelayMs), Jitter: scenario.Milliseconds(event.JitterMs)}
	if event.MbitS != nil {
		degradation.BytesPerSecond = scenario.BytesPerSecond(*event.MbitS * 1000)
	}
	return degradation
}

// selectNode returns the node that action names, or nil if the run ends before a camera has an owner.
func (r *localRun) selectNode(ctx context.Context, action plan.Action) *localNode {
	if action.Node != scenario.BusiestNode {
		return r.processes[action.Node]
	}
	for {
		for _, camera := range r.plan.ListCamerasByFeedCount(action.Start) {
			requestContext, cancel := context.WithTimeout(ctx, requestTimeout)
			detail, err := r.api.GetCamera(requestContext, r.history.Cameras[camera].ID)
			cancel()
			if err != nil {
				break
			}
			if index := slices.IndexFunc(r.processes, func(n *localNode) bool { return int(n.ID) == detail.OwnerNode }); index >= 0 {
				return r.processes[index]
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
		n.cluster.Port(n.index).AddDegradation(newDegradation(action.Event))
	default:
		err = n.cluster.Partition(n.index)
	}
	n.record.Faults = append(n.record.Faults, history.Fault{
		Type: string(action.Type), Disk: action.Disk, Start: start, End: media.Never,
		BytesPerSecond: newDegradation(action.Event).BytesPerSecond,
	})
	return len(n.record.Faults) - 1, err
}

// endFault undoes a fault, unless another of the same type is still in effect.
func (n *localNode) endFault(action plan.Action, faultIndex int, end media.Instant) error {
	n.faultMutex.Lock()
	defer n.faultMutex.Unlock()
	n.record.Faults[faultIndex].End = end
	if action.Type == scenario.NodeDegrade {
		n.cluster.Port(n.index).RemoveDegradation(newDegradation(action.Event))
	}
	if n.activeFaults[action.Type]--; n.activeFaults[action.Type] > 0 {
		return nil
	}
	switch action.Type {
	case scenario.NodeKill:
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
	case scenario.NodePartition:
		return n.cluster.Heal(n.index)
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
		indexes = append(indexes, int(action.Node))
	}
	if len(indexes) == 0 {
		return nil
	}
	return r.cluster.SnapshotDisks(indexes...)
}
