package coordinator

import (
	"slices"
	"time"

	"example.com/fieldcam/internal/media"
	"example.com/fieldcam/internal/ownership/placement"
	"example.com/fieldcam/internal/ownership/record"
)

// Moves of working cameras are paced, because a new owner costs a handshake and a resend of unacknowledged frames.
const (
	moveInterval            = 100 * time.Millisecond
	maxHandOversPerInterval = 64
	// sheddingTokenCount is the cost of moving an unwatched camera off a slow node, which is in no hurry.
	sheddingTokenCount = 16
	// minHandOverEpochAge lets viewers fetch the history that a promoted replica has just published.
	minHandOverEpochAge = 500 * time.Millisecond
)

// balancer paces the changes that no failure forces.
type balancer struct {
	nextMoveAt     media.Instant
	handOverTokens int
	// tokenQueue holds the cameras that found no token.
	tokenQueue []*cameraState
	rebalancer
}

// getWorkingMembers returns the nodes of current, without a standby that is not alive. It returns none unless the other two are.
func (c *Coordinator) getWorkingMembers(current record.Configuration) (members placement.Members) {
	if !c.view.IsAlive(current.Owner) || !c.view.IsAlive(current.Replica) {
		return members
	}
	members.Owner, members.Replica = c.view.Node(current.Owner.Node), c.view.Node(current.Replica.Node)
	if c.view.IsAlive(current.Standby) {
		members.Standby = c.view.Node(current.Standby.Node)
	}
	return members
}

// findHandOver leaves a standby that is not alive to planReplacement.
func (c *Coordinator) findHandOver(camera media.CameraID, current record.Configuration, urgency placement.Urgency) placement.HandOver {
	members := c.getWorkingMembers(current)
	if members.Owner == nil {
		return placement.HandOver{}
	}
	return c.view.PlanHandOver(camera, members, urgency, current.HasStandby() == (members.Standby != nil))
}

// hasFitterMembers reports whether planHandOver may move a camera that has the members of current.
func (c *Coordinator) hasFitterMembers(current record.Configuration) bool {
	return c.findHandOver(0, current, placement.UrgencyWatched).Owner != nil || c.findHandOver(0, current, placement.UrgencyIdle).Owner != nil
}

// planHandOver returns fitter members for a working camera, or none.
func (c *Coordinator) planHandOver(camera *cameraState) placement.Members {
	urgencies := []placement.Urgency{placement.UrgencyIdle}
	switch {
	case !camera.status.IsSynchronized:
		return placement.Members{}
	case camera.isWatched():
		urgencies = []placement.Urgency{placement.UrgencyWatched, placement.UrgencyIdle}
	case camera.status.IsActive:
		urgencies = []placement.Urgency{placement.UrgencyIdle, placement.UrgencyStreaming}
	}
	for _, urgency := range urgencies {
		next := c.findHandOver(camera.id, camera.record.Configuration, urgency)
		if next.Owner != nil && !c.shouldCatchUpFirst(camera, next.Owner) && c.checkOrSchedule(camera, max(next.DueAt, camera.epochAppliedAt.Add(minHandOverEpochAge))) {
			return next.Members
		}
	}
	return placement.Members{}
}

// shouldCatchUpFirst reports whether the camera stays with an owner whose only fault is that it stalls. A new owner loses the packets in
// flight and the partial frames, which costs the most while the links have a backlog.
func (c *Coordinator) shouldCatchUpFirst(camera *cameraState, nextOwner *placement.Node) bool {
	owner := c.view.Node(camera.record.Owner.Node)
	return camera.isBehind() && nextOwner != owner && owner.IsOnlySlow() && !owner.Health.Degraded
}

// takeHandOverToken paces hand-overs, except those for which a viewer is waiting.
func (c *Coordinator) takeHandOverToken(camera *cameraState) bool {
	tokenCount, members := 1, c.listAliveNodes(camera.record.Configuration)
	isSlow := func(node *placement.Node) bool { return node.DelaysVideo() || node.Health.OverCapacity }
	isLeaving := func(node *placement.Node) bool { return node.Penalty() > 0 && !node.IsOnlySlow() }
	switch {
	case !slices.ContainsFunc(members, isSlow):
	case camera.isWatched() && slices.ContainsFunc(members, (*placement.Node).DelaysVideo):
		return true
	case !slices.ContainsFunc(members, isLeaving):
		tokenCount = sheddingTokenCount
	}
	if c.handOverTokens <= 0 {
		if !camera.isAwaitingToken {
			camera.isAwaitingToken, c.tokenQueue = true, append(c.tokenQueue, camera)
		}
		return false
	}
	c.handOverTokens -= tokenCount
	return true
}

func (c *Coordinator) runBalancer() {
	if c.now < c.nextMoveAt {
		return
	}
	c.nextMoveAt, c.handOverTokens = c.now.Add(moveInterval), maxHandOversPerInterval
	for len(c.tokenQueue) > 0 && c.handOverTokens > 0 {
		camera := c.tokenQueue[0]
		c.tokenQueue[0], c.tokenQueue, camera.isAwaitingToken = nil, c.tokenQueue[1:], false
		c.evaluateListedCamera(camera)
	}
	if c.now >= c.nextPlanAt {
		c.nextPlanAt = c.now.Add(placement.PlanInterval)
		c.rebalanceCameras()
	}
}
