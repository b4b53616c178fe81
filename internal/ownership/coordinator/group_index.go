package coordinator

import (
	"maps"
	"slices"

	"example.com/fieldcam/internal/cluster/control"
	"example.com/fieldcam/internal/cluster/mesh"
	"example.com/fieldcam/internal/media"
	"example.com/fieldcam/internal/ownership/placement"
	"example.com/fieldcam/internal/ownership/record"
)

// groupKey is what the cameras of a memberGroup share.
type groupKey struct {
	// Configuration has no epoch.
	record.Configuration
	subcluster control.SubclusterID
	// isUnsealed is set if the records list the members as those of an earlier configuration.
	isUnsealed bool
}

// memberGroup holds the cameras that name the same processes in the same roles. A change of view asks one question about each group, and
// visits the cameras of only those that are affected.
type memberGroup struct {
	groupKey
	// cameras maps each camera to the time at which this process learned of its epoch.
	cameras map[media.CameraID]media.Instant
	// nextScanAt is when a timeout may change the answer.
	nextScanAt media.Instant
	// scannedAt is when the cameras were last evaluated.
	scannedAt media.Instant
}

func (g *memberGroup) listCameras() []media.CameraID { return slices.Sorted(maps.Keys(g.cameras)) }

// groupIndex lists the assigned cameras by their members. A subcluster of 12 nodes has up to 384 groups, or 1,320 with no failure domains.
type groupIndex struct {
	groups map[groupKey]*memberGroup
	// orderedGroups fixes the order of scans. It holds empty groups until the next scan.
	orderedGroups []*memberGroup
	// nextScanAt is the earliest of the groups'.
	nextScanAt media.Instant
	// viewScannedAt is the time of the last scan of all groups.
	viewScannedAt media.Instant
	// takenOverAt is when each node last replaced a configuration of which it was the only survivor.
	takenOverAt map[mesh.NodeID]media.Instant
	// recoveredAt is when a configuration of this subcluster that had no survivor was last replaced.
	recoveredAt media.Instant
}

func newGroupKey(current *record.Record, roles record.Configuration, isUnsealed bool) groupKey {
	return groupKey{record.Configuration{Owner: roles.Owner, Replica: roles.Replica, Standby: roles.Standby}, current.Subcluster, isUnsealed}
}

// visitGroups calls visit for each group that lists the camera of current, which may be nil. It creates missing groups.
func (i *groupIndex) visitGroups(current *record.Record, visit func(*memberGroup)) {
	if current == nil {
		return
	}
	visitKey := func(key groupKey) {
		group := i.groups[key]
		if group == nil {
			group = &memberGroup{groupKey: key, cameras: map[media.CameraID]media.Instant{}, nextScanAt: media.Never}
			i.groups[key], i.orderedGroups = group, append(i.orderedGroups, group)
		}
		visit(group)
	}
	if current.IsAssigned() {
		visitKey(newGroupKey(current, current.Configuration, false))
	}
	for _, listed := range slices.Concat(current.Previous, current.Unsealed) {
		visitKey(newGroupKey(current, listed, true))
	}
}

// findAppliedTime returns when this process learned of current.Configuration, or zero if it is unassigned.
func (i *groupIndex) findAppliedTime(current *record.Record) media.Instant {
	if group := i.groups[newGroupKey(current, current.Configuration, false)]; group != nil {
		return group.cameras[current.Camera]
	}
	return 0
}

// scanGroups evaluates the cameras of the affected groups: among all if the view has changed, and else among those that are due.
func (c *Coordinator) scanGroups(hasViewChanged bool) {
	if !hasViewChanged && c.now < c.index.nextScanAt {
		return
	}
	c.index.nextScanAt = media.Never
	c.index.orderedGroups = slices.DeleteFunc(c.index.orderedGroups, func(group *memberGroup) bool {
		if len(group.cameras) == 0 {
			delete(c.index.groups, group.groupKey)
		}
		return len(group.cameras) == 0
	})
	for _, group := range c.index.orderedGroups {
		if hasViewChanged || group.nextScanAt <= c.now {
			group.nextScanAt = c.getScanTime(group)
		}
		if group.nextScanAt <= c.now {
			group.nextScanAt, group.scannedAt = media.Never, c.now
			for _, id := range group.listCameras() {
				c.evaluateCamera(c.getOrCreateCamera(id))
			}
		}
		c.index.nextScanAt = min(c.index.nextScanAt, group.nextScanAt)
	}
	if hasViewChanged {
		c.index.viewScannedAt = c.now
	}
}

// getScanTime returns a lower bound on the time from which the view gives this process a reason to change a record of group.
func (c *Coordinator) getScanTime(group *memberGroup) media.Instant {
	own := c.view.Node(c.self.Node)
	switch {
	case own == nil:
	case group.isUnsealed:
		if c.mayEndListedGroup(group) {
			return c.now
		}
	case group.HasMember(c.self):
		return c.getMemberScanTime(group, own)
	case group.subcluster == c.view.Subcluster():
		if recoveryAt := c.getRecoveryTime(group.Configuration, c.startedAt); recoveryAt != media.Never && c.view.ChooseOwner(0) != nil {
			return recoveryAt
		}
	}
	return media.Never
}

// mayEndListedGroup reports whether the view has changed in a way that may let this process end the group's configurations.
func (c *Coordinator) mayEndListedGroup(group *memberGroup) bool {
	members := group.ListMembers()
	if !group.HasNode(c.self.Node) {
		return c.areRemoved(members) && c.isInChargeOf(group.subcluster)
	}
	return slices.ContainsFunc(members, func(member mesh.Member) bool {
		node := c.view.Node(member.Node)
		return node == nil || node.Reachable && node.ChangedAt >= c.index.viewScannedAt
	})
}

func (c *Coordinator) getMemberScanTime(group *memberGroup, own *placement.Node) media.Instant {
	current := group.Configuration
	aliveCount := c.countAliveMembers(current)
	switch {
	case aliveCount == 1 && c.view.ChooseReplica(0, own) != nil, c.hasFitterMembers(current):
		return c.now
	case aliveCount == 2 && current.Replica == c.self && c.mayStandbyMissOwner(current):
		return c.now
	case aliveCount == 3 && current.Replica == c.self && c.isLateWithItsDomain(current.Owner):
		return c.now
	case aliveCount == 2 && current.Owner == c.self:
		// After one scan the cameras have their own timers for shrinkDelay, which only a possible standby cuts short.
		replacementAt := c.getReplacementTime(current)
		if replacementAt <= group.scannedAt && c.view.ChooseMembers(0, c.listAliveNodes(current)...).Standby == nil {
			replacementAt = media.Never
		}
		return min(replacementAt, c.getDrainTime(current))
	default:
		return c.getDrainTime(current)
	}
}
