package coordinator

import (
	"cmp"
	"slices"
	"time"

	"example.com/fieldcam/internal/cluster/mesh"
	"example.com/fieldcam/internal/media"
	"example.com/fieldcam/internal/ownership/placement"
	"example.com/fieldcam/internal/ownership/record"
)

// Moves of working cameras are paced, because each costs a handshake and a resend of unacknowledged frames.
const (
	moveInterval            = 100 * time.Millisecond
	maxHandOversPerInterval = 64
	// sheddingTokenCount is the cost of moving an unwatched camera off a degraded node, which is in no hurry.
	sheddingTokenCount = 16
	// In each planInterval, an owner moves rebalancePercent of its cameras, or minRebalanceCount, in one commit.
	planInterval      = time.Second
	rebalancePercent  = 3
	minRebalanceCount = 32
	// minHandOverEpochAge lets viewers fetch the history that a promoted replica has just published.
	minHandOverEpochAge = 500 * time.Millisecond
)

// balancer paces the changes that no failure forces.
type balancer struct {
	nextMoveAt, nextPlanAt media.Instant
	handOverTokens         int
	// tokenQueue holds the cameras that found no token.
	tokenQueue []*cameraState
	// isRebalancing is set by an imbalance, and stays set until no move improves the balance.
	isRebalancing bool
	// activeDeficit is the number of active cameras by which the moves so far fall short of their share.
	activeDeficit float64
}

// chooseSuccessor returns a fitter node that can replace this member's working partner in pair, or nil. camera only breaks ties.
func (c *Coordinator) chooseSuccessor(camera media.CameraID, pair record.Configuration) *placement.Node {
	member := pair.GetPartner(c.self)
	if !c.view.IsAlive(member) || pair.Standby == c.self {
		return nil
	}
	own, partner := c.view.Node(c.self.Node), c.view.Node(member.Node)
	penalty := partner.PartnerPenalty(own)
	if penalty == 0 || (member == pair.Owner && own.Penalty() >= partner.Penalty()) {
		return nil
	}
	if successor := c.view.ChooseReplica(camera, own); successor != nil && successor.PartnerPenalty(own) < penalty {
		return successor
	}
	return nil
}

// planHandOver returns a pair without this member's working partner if a fitter node can replace it.
// The member that stays makes the change, so a hand-over is a takeover from a live partner.
func (c *Coordinator) planHandOver(camera *cameraState) placement.Members {
	successor := c.chooseSuccessor(camera.id, camera.record.Configuration)
	if successor == nil {
		if members := c.chooseOtherStandby(camera.id, camera.record.Configuration); members.Owner != nil && camera.status.IsSynchronized {
			return members
		}
		return placement.Members{}
	}
	own, partner := c.view.Node(c.self.Node), c.view.Node(camera.record.GetPartner(c.self).Node)
	if partner.IsOnlyDegraded() && !camera.isWatched() && !c.shouldShed(camera, own, partner, successor) {
		return placement.Members{}
	}
	if partner.IsOnlyBehindCongestedLink(own) && !camera.isWatched() { // It would only congest the next link.
		return placement.Members{}
	}
	canWait := !partner.Health.Stopping && !partner.Health.Degraded
	if !c.checkOrSchedule(camera, camera.epochAppliedAt.Add(minHandOverEpochAge)) || (canWait && !c.checkOrSchedule(camera, successor.StableAt())) {
		return placement.Members{}
	}
	if !camera.status.IsSynchronized {
		return placement.Members{}
	}
	return c.view.ChooseMembers(camera.id, own, successor)
}

// chooseOtherStandby returns the members with which an owner adds a standby, or replaces one that stops or drains. It may return none.
func (c *Coordinator) chooseOtherStandby(camera media.CameraID, current record.Configuration) placement.Members {
	if !c.usesStandbys || current.Owner != c.self || c.countAliveMembers(current) < current.CountMembers() {
		return placement.Members{}
	}
	standby := c.view.Node(current.Standby.Node)
	if standby != nil && !standby.Health.Stopping && !standby.Info.Draining {
		return placement.Members{}
	}
	members := c.view.ChooseMembers(camera, c.view.Node(c.self.Node), c.view.Node(current.Replica.Node))
	if members.Standby == standby {
		return placement.Members{}
	}
	return members
}

// hasFitterMembers reports whether planHandOver may move a camera that has the members of current.
func (c *Coordinator) hasFitterMembers(current record.Configuration) bool {
	return c.chooseSuccessor(0, current) != nil || c.chooseOtherStandby(0, current).Owner != nil
}

// shouldShed reports whether an unwatched camera leaves a degraded partner. A move adds load, and a stall costs such a camera
// nothing, so it waits for trouble that lasts and for nodes that have had none. An idle camera stays.
func (c *Coordinator) shouldShed(camera *cameraState, own, partner, successor *placement.Node) bool {
	sheddingAt := max(partner.GetSheddingTime(), successor.TrustedAt())
	if camera.record.Owner != c.self {
		sheddingAt = max(sheddingAt, own.TrustedAt())
	}
	return camera.status.IsActive && !successor.Health.Overloaded && c.checkOrSchedule(camera, sheddingAt)
}

// takeHandOverToken paces hand-overs, except those for which a viewer is waiting.
func (c *Coordinator) takeHandOverToken(camera *cameraState) bool {
	tokenCount := 1
	switch partner := c.view.Node(camera.record.GetPartner(c.self).Node); {
	case partner == nil || !partner.Health.Degraded:
	case camera.isWatched():
		return true
	case partner.IsOnlyDegraded():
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
	if c.now >= c.nextPlanAt && c.isCalm() && (c.isRebalancing || c.view.IsImbalanced(c.now)) {
		c.nextPlanAt = c.now.Add(planInterval)
		c.planRebalancing()
	}
}

// isCalm reports whether the nodes and the control store have had no trouble for a while, and this process has no other work for it.
func (c *Coordinator) isCalm() bool {
	return !c.reads.isBusy() && c.now >= max(c.view.GetCalmTime(), c.outage.calmAt)
}

func (c *Coordinator) planRebalancing() {
	if c.isRebalancing = len(c.view.ChooseMoves(c.now)) > 0; !c.isRebalancing {
		return
	}
	movable, requestedCount := c.findMovableCameras()
	for range max(c.view.GetLoad(c.self.Node).Owned*rebalancePercent/100, minRebalanceCount) - requestedCount {
		moves := c.view.ChooseMoves(c.now)
		index := slices.IndexFunc(moves, func(move placement.Move) bool { return len(movable[move.Replica.Member]) > 0 })
		if index < 0 {
			return
		}
		move := moves[index]
		var camera *cameraState
		camera, movable[move.Replica.Member] = c.takeMovableCamera(movable[move.Replica.Member])
		if move.NewReplica == nil {
			c.requestMembers(camera, c.view.ChooseMembers(camera.id, move.Replica), ReasonRebalance)
		} else {
			c.requestMembers(camera, c.view.ChooseMembers(camera.id, c.view.Node(c.self.Node), move.NewReplica), ReasonRebalance)
		}
	}
}

// takeMovableCamera takes the first active or idle one of cameras, so that both kinds move in proportion. The view counts
// them alike, because only their members know which cameras are active.
func (b *balancer) takeMovableCamera(cameras []*cameraState) (taken *cameraState, remaining []*cameraState) {
	for _, camera := range cameras {
		if camera.status.IsActive {
			b.activeDeficit += 1 / float64(len(cameras))
		}
	}
	index := max(0, slices.IndexFunc(cameras, func(camera *cameraState) bool { return camera.status.IsActive == (b.activeDeficit >= 0.5) }))
	if taken = cameras[index]; taken.status.IsActive {
		b.activeDeficit--
	}
	return taken, slices.Delete(cameras, index, index+1)
}

// findMovableCameras returns, by replica, the cameras of this owner that can move with no gap,
// unwatched ones first, and the number of cameras whose move is still outstanding.
func (c *Coordinator) findMovableCameras() (movable map[mesh.Member][]*cameraState, requestedCount int) {
	movable = map[mesh.Member][]*cameraState{}
	var watched []*cameraState
	// A camera counts as active for seconds after it stops, and cameras with adjacent IDs often stop together. Their
	// hashes give each range of IDs its share of any prefix.
	var owned []*cameraState
	for _, group := range c.index.orderedGroups {
		if group.Owner == c.self && !group.isUnsealed {
			for id := range group.cameras {
				owned = append(owned, c.cameras[id])
			}
		}
	}
	slices.SortFunc(owned, func(a, b *cameraState) int {
		return cmp.Compare(placement.HashCamera(a.id), placement.HashCamera(b.id))
	})
	for _, camera := range owned {
		switch {
		case camera.requestedConfiguration.IsAssigned():
			requestedCount++
		// A camera catches up after one epoch change before it gets the next.
		case camera.phase != phaseIdle || !camera.status.IsSynchronized || c.now.Sub(camera.epochAppliedAt) < placement.StableDuration:
		case camera.isWatched():
			watched = append(watched, camera)
		default:
			movable[camera.record.Replica] = append(movable[camera.record.Replica], camera)
		}
	}
	for _, camera := range watched {
		movable[camera.record.Replica] = append(movable[camera.record.Replica], camera)
	}
	return movable, requestedCount
}
