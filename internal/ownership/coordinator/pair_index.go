package coordinator

import (
	"maps"
	"slices"

	"example.com/fieldcam/internal/cluster/control"
	"example.com/fieldcam/internal/cluster/mesh"
	"example.com/fieldcam/internal/media"
	"example.com/fieldcam/internal/ownership/record"
)

// groupKey is what the cameras of a pairGroup share.
type groupKey struct {
	// Configuration has no epoch.
	record.Configuration
	subcluster control.SubclusterID
	// isUnsealed is set if the pair is in the records' Unsealed lists.
	isUnsealed bool
}

// pairGroup holds the cameras that name the same two processes. A change of view asks one question about each group, and
// visits the cameras of only those that are affected.
type pairGroup struct {
	groupKey
	// cameras maps each camera to the time at which this process learned of its epoch.
	cameras map[media.CameraID]media.Instant
	// nextScanAt is when a timeout may change the answer.
	nextScanAt media.Instant
}

func (g *pairGroup) listCameras() []media.CameraID { return slices.Sorted(maps.Keys(g.cameras)) }

// pairIndex lists the assigned cameras by their members. A subcluster of n nodes has about n*(n-1) groups.
type pairIndex struct {
	groups map[groupKey]*pairGroup
	// orderedGroups fixes the order of scans. It holds empty groups until the next scan.
	orderedGroups []*pairGroup
	// nextScanAt is the earliest of the groups'.
	nextScanAt media.Instant
	// takenOverAt is when each node last replaced a failed partner.
	takenOverAt map[mesh.NodeID]media.Instant
	// recoveredAt is when a pair of this subcluster that had no survivor was last replaced.
	recoveredAt media.Instant
}

func newGroupKey(current *record.Record, pair record.Configuration, isUnsealed bool) groupKey {
	return groupKey{record.Configuration{Owner: pair.Owner, Replica: pair.Replica}, current.Subcluster, isUnsealed}
}

// visitGroups calls visit for each group that lists the camera of current, which may be nil. It creates missing groups.
func (i *pairIndex) visitGroups(current *record.Record, visit func(*pairGroup)) {
	if current == nil {
		return
	}
	visitKey := func(key groupKey) {
		group := i.groups[key]
		if group == nil {
			group = &pairGroup{groupKey: key, cameras: map[media.CameraID]media.Instant{}, nextScanAt: media.Never}
			i.groups[key], i.orderedGroups = group, append(i.orderedGroups, group)
		}
		visit(group)
	}
	if current.IsAssigned() {
		visitKey(newGroupKey(current, current.Configuration, false))
	}
	for _, pair := range current.Unsealed {
		visitKey(newGroupKey(current, pair, true))
	}
}

// findAppliedTime returns when this process learned of current.Configuration, or zero if it is unassigned.
func (i *pairIndex) findAppliedTime(current *record.Record) media.Instant {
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
	c.index.orderedGroups = slices.DeleteFunc(c.index.orderedGroups, func(group *pairGroup) bool {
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
			group.nextScanAt = media.Never
			for _, id := range group.listCameras() {
				c.evaluateCamera(c.getOrCreateCamera(id))
			}
		}
		c.index.nextScanAt = min(c.index.nextScanAt, group.nextScanAt)
	}
}

// getScanTime returns a lower bound on the time from which the view gives this process a reason to change a record of group.
func (c *Coordinator) getScanTime(group *pairGroup) media.Instant {
	own := c.view.Node(c.self.Node)
	switch {
	case own == nil:
	case group.isUnsealed:
		if c.areNodesRemoved(group.Configuration) && c.isInChargeOf(group.subcluster) {
			return c.now
		}
	case group.HasMember(c.self):
		partner := group.GetPartner(c.self)
		if c.isLate(partner) || !c.view.IsAlive(partner) && c.view.ChooseReplica(0, own) != nil || c.chooseSuccessor(0, group.Configuration) != nil {
			return c.now
		}
		return c.getDrainTime(group.Configuration)
	case group.subcluster == c.view.Subcluster():
		if recoveryAt := c.getRecoveryTime(group.Configuration, c.startedAt); recoveryAt != media.Never && c.view.ChooseOwner(0) != nil {
			return recoveryAt
		}
	}
	return media.Never
}
