package coordinator

import (
	"time"

	"example.com/fieldcam/internal/cluster/mesh"
	"example.com/fieldcam/internal/media"
	"example.com/fieldcam/internal/ownership/placement"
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
	// A new process waits for all nodes before it assigns pairs among some: for startupTimeout, or until none has arrived for
	// arrivalTimeout. Nodes that start together have all waited for the same quorum.
	startupTimeout = 2 * time.Second
	arrivalTimeout = 750 * time.Millisecond
)

// controlOutage tracks the last period in which the control state did not answer. This process may then have been the one
// that was cut off, so the silence of others proves nothing.
type controlOutage struct {
	endedAt media.Instant
	// calmAt follows the last slow or failed response.
	calmAt media.Instant
	// wasSlow and hasFailed describe the last response.
	wasSlow, hasFailed bool
}

// observeResponse takes a series of slow responses for one outage, which the first of them ends.
func (o *controlOutage) observeResponse(startedAt, now media.Instant, err error) {
	isSlow := now.Sub(startedAt) > sealTimeout/2
	if err == nil && (o.hasFailed || isSlow && !o.wasSlow) {
		o.endedAt = now
	}
	if o.wasSlow, o.hasFailed = isSlow, err != nil; o.wasSlow || o.hasFailed {
		o.calmAt = now.Add(placement.StableDuration)
	}
}

// needsTakeover reports whether this member should seal the epoch and continue with another partner.
func (c *Coordinator) needsTakeover(camera *cameraState) bool {
	roleFactor := time.Duration(1)
	if camera.record.Replica == c.self {
		roleFactor = 2
	}
	if camera.sealedEpoch >= camera.record.Epoch && c.checkOrSchedule(camera, camera.sealedAt.Add(roleFactor*abandonedSealTimeout)) {
		return true
	}
	partner := camera.record.GetPartner(c.self)
	if c.view.IsAlive(partner) {
		return false
	}
	node := c.view.Node(partner.Node)
	if node == nil || node.Reachable {
		return c.checkOrSchedule(camera, camera.epochAppliedAt.Add(restartDelay))
	}
	// Nodes that were absent together return a few heartbeats apart.
	if !c.checkOrSchedule(camera, c.view.MajorityReachedAt().Add(partialPartitionDelay)) {
		return false
	}
	// A watched camera does not wait until the slowest peer suspects the partner too.
	dampingDelay, isPartialPartition := time.Duration(0), c.view.IsHeardByPeer(partner.Node)
	if !camera.isWatched() {
		dampingDelay, isPartialPartition = node.SuspicionDelay(), c.view.IsReachedByPeer(partner.Node)
	}
	if isPartialPartition {
		return c.checkOrSchedule(camera, max(node.ChangedAt, camera.epochAppliedAt).Add(dampingDelay+roleFactor*partialPartitionDelay))
	}
	return c.checkOrSchedule(camera, node.ChangedAt.Add(dampingDelay))
}

// getRecoveryTime returns the time from which a process outside pair may replace it, or media.Never. That is once both members
// have failed, or once the survivor has taken over no camera for recoveryDelay. appliedAt is when this process learned of pair.
func (c *Coordinator) getRecoveryTime(pair record.Configuration, appliedAt media.Instant) media.Instant {
	ownerFailedAt, replicaFailedAt := c.getFailureTime(pair.Owner, appliedAt), c.getFailureTime(pair.Replica, appliedAt)
	firstFailedAt, deadline := min(ownerFailedAt, replicaFailedAt), max(ownerFailedAt, replicaFailedAt)
	switch survivor := c.findSurvivor(pair); {
	case firstFailedAt == media.Never:
		return media.Never
	case survivor != nil:
		deadline = max(firstFailedAt, c.index.takenOverAt[survivor.Info.ID]).Add(recoveryDelay)
	case deadline != media.Never && !c.reachesAnyNode(pair):
		deadline = deadline.Add(sealTimeout)
		if !c.view.ReachesMajority() { // The mesh reconnects later than the control state.
			deadline = max(deadline, c.outage.endedAt.Add(recoveryDelay))
		}
	}
	if !c.view.IsComplete() {
		deadline = max(deadline, min(c.startedAt.Add(startupTimeout), c.view.GetLastArrivalTime().Add(arrivalTimeout)))
	}
	return deadline
}

// observeProgress notes the replacement of a failed member. While the node that should make such changes is making them, the
// others stay out: their commits would only conflict, and slow the control store further.
func (c *Coordinator) observeProgress(previous, next *record.Record) {
	if previous == nil || !previous.IsAssigned() || !next.IsAssigned() || previous.Configuration == next.Configuration || next.Subcluster != c.view.Subcluster() {
		return
	}
	if survivor := c.findSurvivor(previous.Configuration); survivor == nil {
		c.index.recoveredAt = c.now
	} else if !c.view.IsAlive(previous.GetPartner(survivor.Member)) {
		c.index.takenOverAt[survivor.Info.ID] = c.now
	}
}

// findSurvivor returns the node of the first member of pair that is alive, or nil.
func (c *Coordinator) findSurvivor(pair record.Configuration) *placement.Node {
	for _, member := range [...]mesh.Member{pair.Owner, pair.Replica} {
		if c.view.IsAlive(member) {
			return c.view.Node(member.Node)
		}
	}
	return nil
}

// planRecovery returns a new pair for a camera of other processes of this subcluster, from getRecoveryTime on.
func (c *Coordinator) planRecovery(camera *cameraState) record.Configuration {
	current := camera.record.Configuration
	if camera.record.Subcluster != c.view.Subcluster() {
		return record.Configuration{}
	}
	deadline := c.getRecoveryTime(current, camera.epochAppliedAt)
	if deadline != media.Never && !c.view.IsResponsible(camera.id) {
		deadline = max(deadline.Add(recoveryDelay), c.index.recoveredAt.Add(recoveryDelay))
	}
	if !c.checkOrSchedule(camera, deadline) {
		return record.Configuration{}
	}
	if survivor := c.findSurvivor(current); survivor != nil {
		return c.completePair(camera, survivor)
	}
	// After a restart of both nodes, the former placement is balanced and holds the camera's recordings.
	owner, replica := c.view.Node(current.Owner.Node), c.view.Node(current.Replica.Node)
	if owner != nil && replica != nil && owner.CanPairWith(replica) && owner.Penalty()+replica.Penalty() == 0 {
		return camera.newConfiguration(owner, replica)
	}
	return c.completePair(camera, c.view.ChooseOwner(camera.id))
}

// getFailureTime returns the time from which member counts as failed, or media.Never if it is alive
// or may be alive behind a partial partition. appliedAt is when this process learned of its pair.
func (c *Coordinator) getFailureTime(member mesh.Member, appliedAt media.Instant) media.Instant {
	earliest := appliedAt.Add(restartDelay)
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
func (c *Coordinator) reachesAnyNode(pair record.Configuration) bool {
	owner, replica := c.view.Node(pair.Owner.Node), c.view.Node(pair.Replica.Node)
	return (owner != nil && owner.Reachable) || (replica != nil && replica.Reachable)
}
