package coordinator

import (
	"time"

	"example.com/fieldcam/internal/cluster/mesh"
	"example.com/fieldcam/internal/media"
	"example.com/fieldcam/internal/ownership/record"
)

const (
	// partialPartitionDelay is how long a partner that other nodes still reach must be unreachable
	// before the owner replaces it. The replica waits twice as long, so that the two do not race.
	partialPartitionDelay = 200 * time.Millisecond
	// restartDelay lets this process's view catch up with a record that names a new process.
	restartDelay = 150 * time.Millisecond
	// abandonedSealTimeout is how long a sealed member waits for another node's compare-and-swap.
	abandonedSealTimeout = 500 * time.Millisecond
	// recoveryDelay is how long a node leaves a takeover to the node that should make it.
	recoveryDelay = 2 * time.Second
	// startupTimeout is how long a new process waits for all nodes before it assigns pairs among some.
	startupTimeout = 2 * time.Second
)

// controlOutage tracks the last period in which the control state did not answer. This process may then have been the one
// that was cut off, so the silence of others proves nothing.
type controlOutage struct {
	endedAt media.Instant
	// wasSlow and hasFailed describe the last response.
	wasSlow, hasFailed bool
}

// observeResponse takes a series of slow responses for one outage, which the first of them ends.
func (o *controlOutage) observeResponse(startedAt, now media.Instant, err error) {
	isSlow := now.Sub(startedAt) > sealTimeout/2
	if err == nil && (o.hasFailed || isSlow && !o.wasSlow) {
		o.endedAt = now
	}
	o.wasSlow, o.hasFailed = isSlow, err != nil
}

// needsTakeover reports whether this member should seal the epoch and continue with another partner.
func (c *Coordinator) needsTakeover(camera *cameraState) bool {
	roleFactor := time.Duration(1)
	if camera.record.Replica == c.self {
		roleFactor = 2
	}
	if camera.sealedEpoch >= camera.record.Epoch && c.checkOrSchedule(camera.sealedAt.Add(roleFactor*abandonedSealTimeout)) {
		return true
	}
	partner := camera.record.GetPartner(c.self)
	if c.view.IsAlive(partner) {
		return false
	}
	node := c.view.Node(partner.Node)
	if node == nil || node.Reachable {
		return c.checkOrSchedule(camera.pairAppliedAt.Add(restartDelay))
	}
	// Nodes that were absent together return a few heartbeats apart.
	if !c.checkOrSchedule(c.view.MajorityReachedAt().Add(partialPartitionDelay)) {
		return false
	}
	var dampingDelay time.Duration
	if !camera.isWatched() {
		dampingDelay = node.SuspicionDelay()
	}
	if c.view.IsReachedByPeer(partner.Node) {
		return c.checkOrSchedule(max(node.ChangedAt, camera.pairAppliedAt).Add(dampingDelay + roleFactor*partialPartitionDelay))
	}
	return c.checkOrSchedule(node.ChangedAt.Add(dampingDelay))
}

// planRecovery returns a new pair for a camera of other processes if both have failed, or if the
// survivor has not taken over.
func (c *Coordinator) planRecovery(camera *cameraState) record.Pair {
	current := camera.record.Pair
	ownerFailedAt, replicaFailedAt := c.getFailureTime(camera, current.Owner), c.getFailureTime(camera, current.Replica)
	firstFailedAt, lastFailedAt := min(ownerFailedAt, replicaFailedAt), max(ownerFailedAt, replicaFailedAt)
	if firstFailedAt == media.Never || (!c.view.IsComplete() && !c.checkOrSchedule(c.startedAt.Add(startupTimeout))) {
		return record.Pair{}
	}
	if lastFailedAt == media.Never {
		survivor := current.Owner
		if ownerFailedAt != media.Never {
			survivor = current.Replica
		}
		if !c.view.IsAlive(survivor) || !c.checkOrSchedule(firstFailedAt.Add(recoveryDelay)) {
			return record.Pair{}
		}
		return c.completePair(camera, c.view.Node(survivor.Node))
	}
	deadline := lastFailedAt
	if !c.reachesAnyNode(current) {
		deadline = deadline.Add(sealTimeout)
		if !c.view.ReachesMajority() { // The mesh reconnects later than the control state.
			deadline = max(deadline, c.outage.endedAt.Add(recoveryDelay))
		}
	}
	if !c.view.IsResponsible(camera.id) {
		deadline = deadline.Add(recoveryDelay)
	}
	if !c.checkOrSchedule(deadline) {
		return record.Pair{}
	}
	// After a restart of both nodes, the former placement is balanced and holds the camera's recordings.
	owner, replica := c.view.Node(current.Owner.Node), c.view.Node(current.Replica.Node)
	if owner != nil && replica != nil && owner.CanPairWith(replica) && owner.Penalty()+replica.Penalty() == 0 {
		return camera.newPair(owner, replica)
	}
	return c.completePair(camera, c.view.ChooseOwner(camera.id))
}

// getFailureTime returns the time from which member counts as failed, or media.Never if it is alive
// or may be alive behind a partial partition.
func (c *Coordinator) getFailureTime(camera *cameraState, member mesh.Member) media.Instant {
	earliest := camera.pairAppliedAt.Add(restartDelay)
	node := c.view.Node(member.Node)
	switch {
	case node == nil:
		return earliest
	case node.Reachable && node.Member != member:
		return max(earliest, node.ChangedAt)
	case node.Reachable || c.view.IsReachedByPeer(member.Node):
		return media.Never
	default:
		return max(earliest, node.ChangedAt.Add(node.SuspicionDelay()))
	}
}

// reachesAnyNode reports whether any process of either member's node is reachable.
func (c *Coordinator) reachesAnyNode(pair record.Pair) bool {
	owner, replica := c.view.Node(pair.Owner.Node), c.view.Node(pair.Replica.Node)
	return (owner != nil && owner.Reachable) || (replica != nil && replica.Reachable)
}
