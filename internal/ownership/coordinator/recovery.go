package coordinator

import (
	"time"

	"example.com/fieldcam/internal/media"
	"example.com/fieldcam/internal/ownership/record"
)

const (
	// recoveryDelay is how long a node leaves a takeover to the node that should make it.
	recoveryDelay = 2 * time.Second
	// A new process waits for all nodes before it assigns cameras among some: for startupTimeout, or until none has arrived for
	// arrivalTimeout. Nodes that start together have all waited for the same quorum.
	startupTimeout = 2 * time.Second
	arrivalTimeout = 750 * time.Millisecond
)

// getRecoveryTime returns the time from which a process outside current may replace it, or media.Never. That is once all members have
// failed, or once the only survivor has taken over no camera for recoveryDelay. appliedAt is when this process learned of current.
func (c *Coordinator) getRecoveryTime(current record.Configuration, appliedAt media.Instant) media.Instant {
	if c.countAliveMembers(current) > 1 {
		return media.Never
	}
	failureTimes := c.listFailureTimes(current.ListMembers(), appliedAt)
	stoppedAt, deadline := failureTimes[len(failureTimes)-2], failureTimes[len(failureTimes)-1]
	switch survivors := c.listAliveNodes(current); {
	case stoppedAt == media.Never:
		return media.Never
	case len(survivors) > 0:
		deadline = max(stoppedAt, c.index.takenOverAt[survivors[0].Info.ID]).Add(recoveryDelay)
	}
	if since := c.getSecondSilenceTime(current.ListMembers(), appliedAt); since != media.Never {
		deadline = max(deadline, c.getSealDeadline(since))
	}
	if !c.view.IsComplete() {
		deadline = max(deadline, min(c.startedAt.Add(startupTimeout), c.view.GetLastArrivalTime().Add(arrivalTimeout)))
	}
	return deadline
}

// observeProgress notes the replacement of a failed configuration. While the node that should make such changes is making them, the
// others stay out: their commits would only conflict, and slow the control store further.
func (c *Coordinator) observeProgress(previous, next *record.Record) {
	if previous == nil || !previous.IsAssigned() || !next.IsAssigned() || previous.IsSameAs(next.Configuration) ||
		next.Subcluster != c.view.Subcluster() {
		return
	}
	switch survivors := c.listAliveNodes(previous.Configuration); len(survivors) {
	case 0:
		c.index.recoveredAt = c.now
	case 1:
		c.index.takenOverAt[survivors[0].Info.ID] = c.now
	}
}

// planRecovery returns a new configuration for a camera of other processes of this subcluster, from getRecoveryTime on.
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
	if survivors := c.listAliveNodes(current); len(survivors) > 0 {
		return c.chooseConfiguration(camera, survivors[0])
	}
	// After a restart of the nodes, the former placement is balanced and holds the camera's recordings.
	owner, replica := c.view.Node(current.Owner.Node), c.view.Node(current.Replica.Node)
	if owner != nil && replica != nil && owner.CanPairWith(replica) && owner.Penalty()+replica.Penalty() == 0 {
		return c.newConfiguration(camera, c.view.ChooseMembers(camera.id, owner, replica))
	}
	return c.newConfiguration(camera, c.view.ChooseMembers(camera.id))
}
