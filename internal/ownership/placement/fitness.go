package placement

import (
	"slices"

	"example.com/fieldcam/internal/cluster/mesh"
	"example.com/fieldcam/internal/media"
)

// Penalties rank the reasons not to use a node. A node with a penalty is still used when there is
// no better one, so that live video goes on.
const (
	penaltyStalling = 1 << iota
	penaltySameDomain
	penaltyDraining
	penaltyDegraded
	penaltyUnwritable
	penaltyStopping
)

// Penalty returns zero for a node that is fit to keep its cameras, and more the less fit it is.
func (n *Node) Penalty() int {
	switch {
	case n.Health.Stopping:
		return penaltyStopping
	case !n.Health.IsWritable():
		return penaltyUnwritable
	case n.Health.Degraded:
		return penaltyDegraded
	case n.Info.Draining:
		return penaltyDraining
	case n.Health.Stalling || n.Health.OverCapacity:
		return penaltyStalling
	default:
		return 0
	}
}

// getArrivalPenalty is Penalty for a node that would get a new role. Hosts often begin to stall together, and cameras would
// otherwise move to those whose first long stall is still to come.
func (n *Node) getArrivalPenalty() int {
	if n.isUnsteady {
		return max(n.Penalty(), penaltyStalling)
	}
	return n.Penalty()
}

// markUnsteadyNodes leaves at least as many nodes unmarked as mesh.Health.Stalling requires to be steady.
func (v *View) markUnsteadyNodes() {
	const pauseFactor, pauseMarginMs = 2, 30
	var pauses []uint32
	for _, node := range v.nodes {
		if node.isCandidate() && node.Penalty() == 0 {
			pauses = append(pauses, node.Load.PauseMs)
		}
	}
	slices.Sort(pauses)
	steadyCount := mesh.GetMinSteadyCount(len(v.nodes))
	hasStalls := len(pauses) > steadyCount && slices.ContainsFunc(v.nodes, func(node *Node) bool { return node.Health.Stalling })
	for _, node := range v.nodes {
		node.isUnsteady = hasStalls && node.Load.PauseMs > pauseFactor*pauses[steadyCount-1]+pauseMarginMs
	}
}

// PartnerPenalty returns the penalty of n as a new replica of owner.
func (n *Node) PartnerPenalty(owner *Node) int {
	return n.getArrivalPenalty() + n.getDomainPenalty(owner)
}

func (n *Node) getDomainPenalty(owner *Node) int {
	if n.sharesDomainWith(owner) {
		return penaltySameDomain
	}
	return 0
}

// IsOnlySlow reports whether the node is degraded, stalls or is over capacity, and has no other reason to give up its cameras.
func (n *Node) IsOnlySlow() bool {
	return (n.Penalty() == penaltyDegraded || n.Penalty() == penaltyStalling) && !n.Info.Draining
}

// DelaysVideo reports whether the node is slow in a way that viewers notice. Limits on other cameras protect them from a lack of capacity.
func (n *Node) DelaysVideo() bool { return n.Health.Degraded || n.Health.Stalling }

func (n *Node) hasRoom() bool { return n.Load.HasRoom() && !n.Health.Overloaded }

// Urgency says which trouble a camera leaves.
type Urgency uint8

// Each Urgency includes the preceding ones.
const (
	// UrgencyIdle leaves members that stop, drain, cannot write or share a failure domain, and adds a missing standby.
	UrgencyIdle Urgency = iota
	// UrgencyStreaming leaves an owner or replica that has been slow for long, for a node that has not. A move adds load, and a
	// stall only delays such a camera's acknowledgements.
	UrgencyStreaming
	// UrgencyWatched leaves any slow member at once.
	UrgencyWatched
)

// HandOver is a change of a camera's working members. The zero value means none.
type HandOver struct {
	Members
	// DueAt is the earliest time for it.
	DueAt media.Instant
}

// PlanHandOver returns the change by which this node improves current, whose owner and replica are alive. The member that will be
// the owner makes the change, and only the replica succeeds an owner, because it has every frame. changesStandby says that the
// standby may be added or replaced.
func (v *View) PlanHandOver(camera media.CameraID, current Members, urgency Urgency, changesStandby bool) HandOver {
	succession := v.planSuccession(camera, current, urgency)
	switch {
	case current.Replica.Info.ID == v.self.Node:
		return succession
	case current.Owner.Info.ID != v.self.Node || succession.Owner != nil:
		return HandOver{}
	}
	if next := v.planNewReplica(camera, current, urgency); next.Owner != nil || !changesStandby {
		return next
	}
	return v.planNewStandby(camera, current, urgency)
}

// getUrgentPenalty returns the part of node's penalty for which a camera leaves it.
func getUrgentPenalty(node *Node, urgency Urgency) int {
	if urgency == UrgencyIdle && node.IsOnlySlow() {
		return 0
	}
	return node.Penalty()
}

// getMoveTime returns the time from which a role may move between two nodes, or media.Never. A node that is slow because it is
// busy sheds nothing onto one that is as busy.
func getMoveTime(from, to *Node, urgency Urgency) media.Instant {
	if from.Health.OverCapacity && !from.DelaysVideo() {
		urgency = min(urgency, UrgencyStreaming)
	}
	switch {
	case !from.IsOnlySlow() || urgency == UrgencyIdle:
		if from.Health.Stopping || from.Health.Degraded {
			return 0
		}
		return to.StableAt()
	case pausesAsMuch(to, from):
		// The pauses probably explain the slowness, and would make the next node as slow. A slow port lasts.
		if from.Health.Degraded && to.hasRoom() {
			return max(from.GetSheddingTime(), to.TrustedAt())
		}
		return media.Never
	case urgency == UrgencyWatched && (to.hasRoom() || from.Health.Degraded && !isAsBusy(to, from)):
		// Load that has just made one node slow would make the next one slow, and come back.
		return to.probation.getRecoveryTime()
	case urgency == UrgencyStreaming && to.hasRoom() && to.getArrivalPenalty() == 0:
		return max(from.GetSheddingTime(), to.TrustedAt())
	default:
		return media.Never
	}
}

func isAsBusy(node, other *Node) bool {
	return node.Health.Overloaded && other.Health.Overloaded || !node.Load.HasRoom() && !other.Load.HasRoom()
}

// pausesAsMuch reports whether other pauses often, and node at least half as much. Nodes that other processes starve use little CPU time.
func pausesAsMuch(node, other *Node) bool {
	const minPauseMs = 500
	return other.Load.PauseMs >= minPauseMs && 2*node.Load.PauseMs >= other.Load.PauseMs
}

func newHandOver(members Members, dueAt media.Instant) HandOver {
	if members.Owner == nil || dueAt == media.Never {
		return HandOver{}
	}
	return HandOver{members, dueAt}
}

// planSuccession makes a fitter replica the owner. With a standby that needs only a promise, and the new owner then replaces the old one.
func (v *View) planSuccession(camera media.CameraID, current Members, urgency Urgency) HandOver {
	penalty := getUrgentPenalty(current.Owner, urgency)
	if current.Replica.getArrivalPenalty() >= penalty {
		return HandOver{}
	}
	next, dueAt := v.PromoteReplica(camera, current), getMoveTime(current.Owner, current.Replica, urgency)
	if current.Standby != nil {
		return newHandOver(next, dueAt)
	}
	if next.Owner == nil || next.Replica.PartnerPenalty(next.Owner) >= current.Owner.PartnerPenalty(next.Owner) {
		return HandOver{}
	}
	return newHandOver(next, max(dueAt, getMoveTime(current.Owner, next.Replica, urgency)))
}

// planNewReplica prefers the standby, which has the frames of a watched camera already.
func (v *View) planNewReplica(camera media.CameraID, current Members, urgency Urgency) HandOver {
	owner, cause := current.Owner, current.Replica
	penalty := getUrgentPenalty(current.Replica, urgency)
	switch {
	// The owner needs a successor, or soon will. A new replica costs the camera nothing, and a takeover by one that stalls a second takeover.
	case (owner.IsOnlySlow() && urgency != UrgencyIdle || owner.isUnsteady && urgency == UrgencyWatched) && penalty <= penaltyStalling:
		cause, penalty = owner, current.Replica.getArrivalPenalty()
	case penalty == penaltyStalling && current.Standby != nil && current.Standby.Penalty() == 0: // Either one accepts a frame.
		penalty = 0
	}
	if penalty += current.Replica.getDomainPenalty(owner); penalty == 0 {
		return HandOver{}
	}
	best := v.ChooseReplica(camera, owner)
	if best == nil || best.PartnerPenalty(owner) >= penalty {
		return HandOver{}
	}
	if standby := current.Standby; standby != nil && urgency == UrgencyWatched && standby.PartnerPenalty(owner) <= best.PartnerPenalty(owner) {
		best = standby
	}
	if cause.Penalty() == 0 && penalty == penaltyStalling && !best.hasRoom() {
		return HandOver{}
	}
	next := v.ReplaceReplica(camera, current, best)
	return newHandOver(next, getMoveTime(cause, best, urgency))
}

// planNewStandby keeps a standby that stalls, because nothing waits for it. It keeps a degraded one for a camera that nobody watches,
// because it gets none of its frames.
func (v *View) planNewStandby(camera media.CameraID, current Members, urgency Urgency) HandOver {
	if urgency != UrgencyWatched {
		urgency = UrgencyIdle
	}
	standby := current.Standby
	if standby != nil && getUrgentPenalty(standby, urgency) <= penaltyStalling {
		return HandOver{}
	}
	next := Members{current.Owner, current.Replica, v.ChooseStandby(camera, current.Owner, current.Replica)}
	switch {
	case next.Standby == nil && (standby == nil || standby.canBeStandby()):
		return HandOver{}
	case next.Standby == nil:
		return HandOver{Members: next}
	case standby == nil:
		return HandOver{next, next.Standby.StableAt()}
	case next.Standby.Penalty() < standby.Penalty() || !standby.canBeStandby():
		return newHandOver(next, getMoveTime(standby, next.Standby, urgency))
	default:
		return HandOver{}
	}
}
