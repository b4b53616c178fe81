package coordinator

import (
	"slices"
	"time"

	"example.com/fieldcam/internal/cluster/control"
	"example.com/fieldcam/internal/ownership/placement"
	"example.com/fieldcam/internal/ownership/record"
)

// previousLifetime is how long an owner leaves Record.Previous in place. The camera's next move often replaces it before.
const previousLifetime = 10 * time.Second

// Reason says why a record changes.
type Reason uint8

// The reasons for a change.
const (
	// ReasonEdit is an operator's edit.
	ReasonEdit Reason = iota
	// ReasonClaim assigns an unassigned camera.
	ReasonClaim
	// ReasonTakeover replaces a pair that has failed or was left sealed.
	ReasonTakeover
	// ReasonHandOver replaces a working member that is stopping, draining, unable to write, or in its
	// partner's failure domain.
	ReasonHandOver
	// ReasonRebalance moves load to a node that has too little.
	ReasonRebalance
	// ReasonRenewal raises the epoch of the same pair.
	ReasonRenewal
	// ReasonMetadata lists a spool or removes sealed epochs, and keeps the epoch.
	ReasonMetadata
	// ReasonEvacuation takes a camera from a subcluster that is drained, or lacks space or a working pair.
	ReasonEvacuation
	// ReasonCount is the number of reasons.
	ReasonCount
)

func (r Reason) String() string {
	return [ReasonCount]string{"edit", "claim", "takeover", "hand_over", "rebalance", "renewal", "metadata", "evacuation"}[r]
}

// planChange returns the record that should replace the camera's current one, or nil. It runs on
// the cached record to decide whether to read, and again on the record that was read.
func (c *Coordinator) planChange(camera *cameraState) (*record.Record, Reason) {
	if camera.record == nil {
		return nil, 0
	}
	if camera.readCommandCount > 0 {
		next := camera.record.Clone()
		if isChanged, _ := camera.commands[0].edit(next); isChanged {
			return next, ReasonEdit
		}
	}
	if camera.record.KnowsSpool(camera.newSpool) || camera.record.Revoked {
		camera.newSpool = 0
	}
	camera.hasCopiedSpool = camera.hasCopiedSpool && !camera.record.HasReplacedSpool
	hasEnded := func(unsealed record.Configuration) bool { return c.hasEnded(camera.record, unsealed) }
	pair, reason := c.planPair(camera)
	addsSpool := camera.newSpool != 0 && (pair.IsAssigned() || camera.record.IsAssigned())
	endsPrevious := len(camera.record.Previous) > 0 && camera.record.Owner == c.self
	if !pair.IsAssigned() {
		isPreviousDue := endsPrevious && c.checkOrSchedule(camera, camera.epochAppliedAt.Add(previousLifetime))
		if !addsSpool && !camera.hasCopiedSpool && !isPreviousDue && !slices.ContainsFunc(camera.record.Unsealed, hasEnded) {
			return nil, 0
		}
		pair, reason = camera.record.Configuration, ReasonMetadata
	}
	next := camera.record.Clone()
	next.Configuration, next.Unsealed = pair, slices.DeleteFunc(next.Unsealed, hasEnded)
	if pair != camera.record.Configuration {
		next.MoveToSubcluster(c.view.Subcluster())
	}
	if endsPrevious {
		next.Previous = nil
	}
	if next.HasReplacedSpool = next.HasReplacedSpool || camera.hasCopiedSpool; addsSpool {
		next.AddSpool(camera.newSpool)
	}
	return next, reason
}

// hasEnded reports whether an epoch in current.Unsealed is known to have stopped.
// A member's node knows: it has either applied that newer record or restarted. A node that was removed
// from the cluster no longer serves it.
func (c *Coordinator) hasEnded(current *record.Record, pair record.Configuration) bool {
	if pair.HasNode(c.self.Node) {
		return true
	}
	return current.Revision <= c.observedRevision && c.areNodesRemoved(pair) && c.isInChargeOf(current.Subcluster)
}

func (c *Coordinator) areNodesRemoved(pair record.Configuration) bool {
	return c.view.Node(pair.Owner.Node) == nil && c.view.Node(pair.Replica.Node) == nil
}

// isInChargeOf reports whether this process maintains the records of subcluster: as one of its nodes, or as a voter if it has none.
func (c *Coordinator) isInChargeOf(subcluster control.SubclusterID) bool {
	own := c.view.Node(c.self.Node)
	return own != nil && (subcluster == own.Info.Subcluster || own.Info.Voter && !c.view.HasServingNode(subcluster))
}

// planPair returns the pair that should follow the camera's current one, or an unassigned pair.
func (c *Coordinator) planPair(camera *cameraState) (record.Configuration, Reason) {
	switch {
	case c.view.Node(c.self.Node) == nil:
		return record.Configuration{}, 0
	case !camera.record.IsAssigned():
		if !c.shouldAdopt(camera) && !c.shouldClaim(camera) {
			return record.Configuration{}, 0
		}
		return c.completePair(camera, c.view.ChooseOwner(camera.id)), ReasonClaim
	case c.shouldAdopt(camera):
		return c.completePair(camera, c.view.ChooseOwner(camera.id)), ReasonEvacuation
	case !camera.record.HasMember(c.self):
		return c.planRecovery(camera), ReasonTakeover
	case c.needsTakeover(camera):
		return c.completePair(camera, c.view.Node(c.self.Node)), ReasonTakeover
	}
	if requested := camera.requestedConfiguration; requested.IsAssigned() {
		// A move to a node that then fails at once leaves its new replica without the live position.
		isRisky := camera.requestedReason == ReasonRebalance && (c.isLate(requested.Owner) || c.isLate(requested.Replica))
		if c.view.IsAlive(requested.Owner) && c.view.IsAlive(requested.Replica) && !isRisky {
			return requested, camera.requestedReason
		}
		camera.requestedConfiguration = record.Configuration{}
		c.updateLoad(camera)
	}
	return c.planHandOver(camera), ReasonHandOver
}

// shouldClaim reports whether an agent has asked this node for a pair, and the camera belongs in this subcluster.
func (c *Coordinator) shouldClaim(camera *cameraState) bool {
	return camera.isClaimed && !camera.record.Revoked && c.view.ChooseSubcluster(c.now, camera.record) == c.view.Subcluster()
}

// completePair returns the camera's next pair with owner and the best replica for it. The pair is
// unassigned if owner is nil or has no possible replica.
func (c *Coordinator) completePair(camera *cameraState, owner *placement.Node) record.Configuration {
	if owner == nil {
		return record.Configuration{}
	}
	replica := c.view.ChooseReplica(camera.id, owner)
	if replica == nil {
		return record.Configuration{}
	}
	return camera.newConfiguration(owner, replica)
}

func (s *cameraState) newConfiguration(owner, replica *placement.Node) record.Configuration {
	return record.Configuration{Epoch: s.record.GetEndEpoch(), Owner: owner.Member, Replica: replica.Member}
}
