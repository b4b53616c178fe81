package coordinator

import (
	"cmp"
	"slices"

	"example.com/fieldcam/internal/cluster/mesh"
	"example.com/fieldcam/internal/media"
	"example.com/fieldcam/internal/ownership/placement"
)

// In each plan, an owner gives a new replica or subcluster to spreadPercent of its cameras, or minSpreadCount.
const (
	spreadPercent  = 3
	minSpreadCount = 32
)

// rebalancer is the state of the moves that only improve the balance.
type rebalancer struct {
	nextPlanAt media.Instant
	// bitrates holds the kbit/s of this owner's streaming cameras.
	bitrates map[media.CameraID]uint32
	// isSpreading is set by an imbalance, and stays set until the replicas are spread.
	isSpreading bool
}

// ApplyLoads replaces the measurements of the subcluster's nodes, and the bitrates of this owner's cameras, which it keeps. It returns
// the viewers that this node should move. Call it once in each placement.PlanInterval.
func (c *Coordinator) ApplyLoads(now media.Instant, loads map[mesh.NodeID]mesh.Load, bitrates map[media.CameraID]uint32) []placement.Flow {
	c.now, c.bitrates = now, bitrates
	c.view.ApplyLoads(loads)
	return c.view.PlanViewerFlows(now)
}

// isCalm reports whether the nodes and the control store have had no trouble for a while, and this process has no other work for it.
func (c *Coordinator) isCalm() bool {
	return !c.reads.isBusy() && c.now >= max(c.view.GetCalmTime(), c.reads.calmAt)
}

func (c *Coordinator) rebalanceCameras() {
	flows, isBalancing := c.view.PlanCameraFlows(c.now)
	from, _ := c.view.ChooseReplicaMove(c.now)
	c.isSpreading = (c.isSpreading || isBalancing) && from != nil
	hasReturns := c.view.HasSubclusterWithRoom(c.now)
	if !c.isCalm() || len(flows) == 0 && !c.isSpreading && !hasReturns {
		return
	}
	movable, requestedCount := c.listMovableCameras()
	remainingCount := max(c.view.GetLoad(c.self.Node).Owned*spreadPercent/100, minSpreadCount) - requestedCount
	for _, camera := range movable {
		current := c.getWorkingMembers(camera.record.Configuration)
		kbps := float64(placement.CameraKbps + c.bitrates[camera.id])
		flowIndex := slices.IndexFunc(flows, func(flow placement.Flow) bool {
			return flow.To == current.Replica && flow.Amount > 0 && kbps <= flow.MaxItem
		})
		switch {
		case current.Owner == nil:
		case hasReturns && remainingCount > 0 && c.returnCamera(camera):
			remainingCount--
		case flowIndex >= 0:
			flows[flowIndex].Amount -= kbps
			c.requestMembers(camera, c.view.PromoteReplica(camera.id, current), ReasonRebalance)
		}
	}
	if c.isSpreading {
		c.spreadReplicas(movable, remainingCount)
	}
}

// returnCamera asks a subcluster that the camera has left to take it back, if that has room. That can cause a gap in a live view.
func (c *Coordinator) returnCamera(camera *cameraState) bool {
	target, exists := c.view.ChooseReturn(c.now, camera.record)
	if !exists || camera.isWatched() {
		return false
	}
	c.requestAdoption(camera, target)
	return true
}

func (c *Coordinator) spreadReplicas(movable []*cameraState, maxCount int) {
	for range maxCount {
		from, to := c.view.ChooseReplicaMove(c.now)
		index := slices.IndexFunc(movable, func(camera *cameraState) bool {
			return from != nil && camera.record.Replica == from.Member && c.isMovable(camera)
		})
		if index < 0 {
			return
		}
		camera := movable[index]
		movable = slices.Delete(movable, index, index+1)
		c.requestMembers(camera, c.view.ReplaceReplica(camera.id, c.getWorkingMembers(camera.record.Configuration), to), ReasonRebalance)
	}
}

// isMovable reports whether this process owns the camera, and can move it with no gap. It catches up after one epoch change before it
// gets the next.
func (c *Coordinator) isMovable(camera *cameraState) bool {
	return camera.record.Owner == c.self && camera.phase == phaseIdle && !camera.requestedConfiguration.IsAssigned() &&
		camera.status.IsSynchronized && !camera.isBehind() && c.now.Sub(camera.epochAppliedAt) >= placement.StableDuration
}

// listMovableCameras returns the unwatched cameras first, and the number of cameras whose move is still outstanding.
func (c *Coordinator) listMovableCameras() (movable []*cameraState, requestedCount int) {
	for _, group := range c.index.orderedGroups {
		if group.Owner != c.self || group.isUnsealed {
			continue
		}
		for id := range group.cameras {
			if camera := c.cameras[id]; c.isMovable(camera) {
				movable = append(movable, camera)
			} else if camera.requestedConfiguration.IsAssigned() {
				requestedCount++
			}
		}
	}
	// Cameras with adjacent IDs often start and stop together. Their hashes give each range of IDs its share of any prefix.
	getOrder := func(camera *cameraState) uint64 {
		if camera.isWatched() {
			return 1<<32 + uint64(placement.HashCamera(camera.id))
		}
		return uint64(placement.HashCamera(camera.id))
	}
	slices.SortFunc(movable, func(a, b *cameraState) int { return cmp.Compare(getOrder(a), getOrder(b)) })
	return movable, requestedCount
}
