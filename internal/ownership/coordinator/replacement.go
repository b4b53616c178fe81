package coordinator

import (
	"slices"
	"time"

	"example.com/fieldcam/internal/cluster/mesh"
	"example.com/fieldcam/internal/media"
	"example.com/fieldcam/internal/ownership/placement"
	"example.com/fieldcam/internal/ownership/record"
)

const (
	// replacementDelay is how long a failed member stays while the other two serve, so that a stall costs a promise and no commit.
	replacementDelay = 2 * time.Second
	// shrinkDelay is the extra time for which an unwatched camera keeps a lost member that no node can replace. The loss of a site
	// affects every camera, and one that ends before repair starts then costs most of them no commit.
	shrinkDelay = 28 * time.Second
	// minSpareEpochCount is the number of unused epochs below which an owner renews the reservation: one for each member.
	minSpareEpochCount = 3
)

// canServe reports whether, as far as this member can tell, two members serve the configuration or can start to by a promise.
func (c *Coordinator) canServe(current record.Configuration) bool {
	switch aliveCount := c.countAliveMembers(current); {
	case current.Owner == c.self || c.view.IsAlive(current.Owner):
		return aliveCount > 1
	case aliveCount > 1:
		return current.Standby == c.self || current.Reserves(current.Epoch+1) || !c.mayStandbyMissOwner(current)
	default:
		return c.areOthersBehindCutLinks(current)
	}
}

// areOthersBehindCutLinks reports whether two other members may be serving without this one.
func (c *Coordinator) areOthersBehindCutLinks(current record.Configuration) bool {
	return current.HasStandby() && !slices.ContainsFunc(current.ListMembers(), func(member mesh.Member) bool {
		return c.getFailureTime(member, 0) != media.Never
	})
}

// getAbandonTime returns when this member replaces a configuration that cannot serve, or media.Never.
func (c *Coordinator) getAbandonTime(camera *cameraState) media.Instant {
	current := camera.record.Configuration
	if c.canServe(current) {
		return media.Never
	}
	members, deadline, silentCount := current.ListMembers(), media.Instant(0), 0
	cutLinkDelay := time.Duration(slices.Index(members, c.self)+1) * partialPartitionDelay
	if c.areOthersBehindCutLinks(current) && c.countAliveMembers(current) == 1 { // If they have taken over, the record will say so.
		cutLinkDelay = recoveryDelay
	}
	for _, member := range members {
		switch {
		case c.view.IsAlive(member):
		case c.isBehindCutLink(camera, member):
			deadline = max(deadline, max(c.getSuspicionTime(camera, member), camera.epochAppliedAt).Add(cutLinkDelay))
			if node := c.view.Node(member.Node); node.ReturnedAt > node.ChangedAt { // After a partition, the links return one by one.
				deadline = max(deadline, node.ReturnedAt.Add(recoveryDelay))
			}
		default:
			if deadline = max(deadline, c.getSuspicionTime(camera, member)); !c.isReachable(member.Node) {
				silentCount++
			}
		}
	}
	// The next configuration could not serve before this deadline, and the silent members may return. The deadline is unknown
	// until the other nodes suspect them too.
	if since := c.getSecondSilenceTime(members, camera.epochAppliedAt); since != media.Never || silentCount > 1 {
		return max(deadline, c.getSealDeadline(since))
	}
	return deadline
}

// getReplacementTime returns the time from which an owner that has a working partner replaces the third member, or media.Never.
// A member that other nodes reach stays.
func (c *Coordinator) getReplacementTime(current record.Configuration) media.Instant {
	failedAt := c.listFailureTimes(current.ListMembers(), 0)[0]
	if failedAt == media.Never {
		return media.Never
	}
	return failedAt.Add(replacementDelay)
}

// planReplacement returns the configuration with which an owner replaces a lost member or a reservation that is nearly used up. The
// current one serves until the commit, so there is no hurry.
func (c *Coordinator) planReplacement(camera *cameraState) (record.Configuration, Reason) {
	current := camera.record.Configuration
	if current.Owner != c.self || !current.HasStandby() || c.countAliveMembers(current) < 2 {
		return record.Configuration{}, 0
	}
	// The handshake of a takeover ends first.
	settledAt := camera.epochAppliedAt.Add(placement.StableDuration)
	if current.GetEndEpoch()-current.Epoch <= minSpareEpochCount && c.checkOrSchedule(camera, settledAt) {
		return c.chooseConfiguration(camera, c.view.Node(c.self.Node)), ReasonRenewal
	}
	dueAt := max(c.getReplacementTime(current), settledAt)
	if !c.checkOrSchedule(camera, dueAt) {
		return record.Configuration{}, 0
	}
	next := c.chooseConfiguration(camera, c.view.Node(c.self.Node))
	if !next.HasStandby() && !camera.isWatched() && !c.checkOrSchedule(camera, dueAt.Add(shrinkDelay)) {
		return record.Configuration{}, 0
	}
	return next, ReasonReplacement
}

// chooseConfiguration returns the camera's next configuration with owner, and with the current members that are alive. It is
// unassigned if owner has no possible replica.
func (c *Coordinator) chooseConfiguration(camera *cameraState, owner *placement.Node) record.Configuration {
	kept := []*placement.Node{owner}
	for _, node := range c.listAliveNodes(camera.record.Configuration) {
		if node != owner && node.CanPairWith(owner) {
			kept = append(kept, node)
		}
	}
	if len(kept) == 3 {
		return c.newConfiguration(camera, placement.Members{Owner: owner, Replica: kept[1], Standby: kept[2]})
	}
	return c.newConfiguration(camera, c.view.ChooseMembers(camera.id, kept...))
}

// newConfiguration gives members the reservation after the camera's current one. It is unassigned for zero members.
func (c *Coordinator) newConfiguration(camera *cameraState, members placement.Members) record.Configuration {
	if members.Owner == nil {
		return record.Configuration{}
	}
	next := record.Configuration{
		Epoch: max(camera.record.GetEndEpoch(), camera.minEpoch), Owner: members.Owner.Member, Replica: members.Replica.Member,
	}
	if members.Standby != nil {
		next.Standby = members.Standby.Member
	}
	return next
}
