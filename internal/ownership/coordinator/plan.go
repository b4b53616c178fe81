package coordinator

import (
	"slices"
	"time"

	"example.com/fieldcam/internal/ownership/record"
)

// epochStoreDelay is how long an owner leaves a promised epoch unstored, so that the commit does not compete with its takeover. Nodes
// that are no members then learn the owner from their watch.
const epochStoreDelay = time.Second

// Reason says why a record changes.
type Reason uint8

// The reasons for a change.
const (
	// ReasonEdit is an operator's edit.
	ReasonEdit Reason = iota
	// ReasonClaim assigns an unassigned camera.
	ReasonClaim
	// ReasonTakeover replaces a configuration that cannot serve.
	ReasonTakeover
	// ReasonHandOver replaces a working member that is stopping, draining, unable to write, or in its
	// partner's failure domain.
	ReasonHandOver
	// ReasonRebalance moves load to a node that has too little.
	ReasonRebalance
	// ReasonRenewal gives the same members a new reservation.
	ReasonRenewal
	// ReasonMetadata lists a spool, stores a promised epoch or removes ended configurations, and keeps the configuration.
	ReasonMetadata
	// ReasonEvacuation takes a camera from a subcluster that is drained, or lacks space or working members.
	ReasonEvacuation
	// ReasonReplacement replaces a lost member while the other two serve.
	ReasonReplacement
	// ReasonPromise starts a reserved epoch, with no commit.
	ReasonPromise
	// ReasonCount is the number of reasons.
	ReasonCount
)

func (r Reason) String() string {
	return [ReasonCount]string{
		"edit", "claim", "takeover", "hand_over", "rebalance", "renewal", "metadata", "evacuation", "replacement", "promise",
	}[r]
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
			c.updateLists(camera, next)
			return next, ReasonEdit
		}
	}
	if camera.record.KnowsSpool(camera.newSpool) || camera.record.Revoked {
		camera.newSpool = 0
	}
	camera.hasCopiedSpool = camera.hasCopiedSpool && !camera.record.HasReplacedSpool
	current := camera.record
	configuration, reason := c.planConfiguration(camera)
	addsSpool := camera.newSpool != 0 && (configuration.IsAssigned() || current.IsAssigned())
	if !configuration.IsAssigned() {
		storesEpoch := current.IsEpochAhead && current.Owner == c.self && c.checkOrSchedule(camera, camera.epochAppliedAt.Add(epochStoreDelay))
		if !addsSpool && !camera.hasCopiedSpool && !storesEpoch && !c.shouldUpdateLists(camera) {
			return nil, 0
		}
		configuration, reason = current.Configuration, ReasonMetadata
	}
	next := current.Clone()
	if next.Configuration = configuration; reason != ReasonMetadata {
		next.MoveToSubcluster(c.view.Subcluster())
	}
	c.updateLists(camera, next)
	if next.HasReplacedSpool = next.HasReplacedSpool || camera.hasCopiedSpool; addsSpool {
		next.AddSpool(camera.newSpool)
	}
	return next, reason
}

// planConfiguration returns the configuration that a commit should give the camera, or an unassigned one.
func (c *Coordinator) planConfiguration(camera *cameraState) (record.Configuration, Reason) {
	current, own := camera.record.Configuration, c.view.Node(c.self.Node)
	switch {
	case own == nil:
		return record.Configuration{}, 0
	case !current.IsAssigned():
		if !c.shouldAdopt(camera) && !c.shouldClaim(camera) {
			return record.Configuration{}, 0
		}
		return c.newConfiguration(camera, c.view.ChooseMembers(camera.id)), ReasonClaim
	case c.shouldAdopt(camera):
		return c.newConfiguration(camera, c.view.ChooseMembers(camera.id)), ReasonEvacuation
	case !current.HasMember(c.self):
		return c.planRecovery(camera), ReasonTakeover
	case c.checkOrSchedule(camera, c.getAbandonTime(camera)):
		return c.chooseConfiguration(camera, own), ReasonTakeover
	case camera.minEpoch != 0 && current.FindEpochOf(c.self, camera.minEpoch) == 0:
		return c.chooseConfiguration(camera, own), ReasonRenewal
	case !camera.hasPreviousEnded():
		return record.Configuration{}, 0
	}
	if desired, reason := c.planMove(camera); desired.IsAssigned() && c.findHandOverEpoch(current, desired) == 0 {
		return desired, reason
	}
	return c.planReplacement(camera)
}

// planMove returns the members and roles that the balancer asks for in place of working ones, or an unassigned configuration.
func (c *Coordinator) planMove(camera *cameraState) (record.Configuration, Reason) {
	if requested := camera.requestedConfiguration; requested.IsAssigned() {
		// A move to a node that then fails at once leaves its new replica without the live position.
		isRisky := camera.requestedReason == ReasonRebalance && slices.ContainsFunc(requested.ListMembers(), c.isLate)
		if c.countAliveMembers(requested) == requested.CountMembers() && !isRisky {
			return requested, camera.requestedReason
		}
		camera.requestedConfiguration = record.Configuration{}
		c.updateLoad(camera)
	}
	return c.newConfiguration(camera, c.planHandOver(camera)), ReasonHandOver
}

// shouldClaim reports whether an agent has asked this node for members, and the camera belongs in this subcluster.
func (c *Coordinator) shouldClaim(camera *cameraState) bool {
	return camera.isClaimed && !camera.record.Revoked && c.view.ChooseSubcluster(c.now, camera.record) == c.view.Subcluster()
}
