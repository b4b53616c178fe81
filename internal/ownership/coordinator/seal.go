package coordinator

import (
	"slices"
	"time"

	"example.com/fieldcam/internal/cluster/control"
	"example.com/fieldcam/internal/cluster/mesh"
	"example.com/fieldcam/internal/media"
	"example.com/fieldcam/internal/ownership/record"
)

// A node seals a configuration by applying a later record. If its process is not the one that the configuration names, it can only
// be a later one, and a restart is a seal. A configuration has ended when all but one of its members have sealed it.
const (
	// sealTimeout is how long two members may be silent before nobody waits for the end of their configuration any more.
	sealTimeout       = time.Second
	sealRetryInterval = 200 * time.Millisecond
	// sealRelayDelay is how long the other members leave the requests to the owner, which may be cut off from an old member.
	sealRelayDelay = 2 * sealRetryInterval
	// previousLifetime is how long an owner leaves ended configurations in Record.Previous. The next change often removes them before.
	previousLifetime = 10 * time.Second
)

// seals is what this process knows about the configurations that a camera's record lists.
type seals struct {
	// sealedBefore holds, for nodes of those configurations, the first epoch of the latest configuration that each has applied.
	sealedBefore map[mesh.NodeID]media.Epoch
	// endedEpochs are the first epochs of those that have ended.
	endedEpochs []media.Epoch
	// firstSealRequestAt is zero until this process has asked for seals under the current configuration.
	firstSealRequestAt, nextSealRequestAt media.Instant
	// awaitsSeals is the last Update.IsWaiting.
	awaitsSeals bool
}

func (s *seals) hasEnded(listed record.Configuration) bool {
	return slices.Contains(s.endedEpochs, listed.GetFirstEpoch())
}

func (s *cameraState) hasPreviousEnded() bool {
	return !slices.ContainsFunc(s.record.Previous, func(listed record.Configuration) bool { return !s.hasEnded(listed) })
}

// listUnsealedMembers returns the members of a listed configuration whose nodes are not known to have sealed it.
func (c *Coordinator) listUnsealedMembers(camera *cameraState, listed record.Configuration) []mesh.Member {
	return slices.DeleteFunc(listed.ListMembers(), func(member mesh.Member) bool {
		return member.Node == c.self.Node || camera.sealedBefore[member.Node] >= listed.GetEndEpoch()
	})
}

// noteSeals takes the seals and the ended configurations of a notice of the node from.
func (c *Coordinator) noteSeals(camera *cameraState, from mesh.NodeID, received *notice) {
	for _, listed := range slices.Concat(camera.record.Previous, camera.record.Unsealed) {
		switch {
		case camera.hasEnded(listed):
		case slices.Contains(received.EndedEpochs, listed.GetFirstEpoch()):
			camera.endedEpochs = append(camera.endedEpochs, listed.GetFirstEpoch())
		case listed.HasNode(from) && camera.sealedBefore == nil:
			camera.sealedBefore = map[mesh.NodeID]media.Epoch{from: received.FirstEpoch}
		case listed.HasNode(from):
			camera.sealedBefore[from] = max(camera.sealedBefore[from], received.FirstEpoch)
		}
	}
}

// concludeEnds adds the listed configurations that have ended to camera.endedEpochs. A member tells the others, which need to know it
// for a takeover. A node that was removed from the cluster no longer serves it, so it needs no seal if no other node does.
func (c *Coordinator) concludeEnds(camera *cameraState) {
	current := camera.record
	if current == nil || !current.HasUnendedConfigurations() {
		camera.sealedBefore, camera.endedEpochs = nil, nil
		return
	}
	var ended []media.Epoch
	for _, listed := range slices.Concat(current.Previous, current.Unsealed) {
		if !camera.hasEnded(listed) {
			unsealed := c.listUnsealedMembers(camera, listed)
			if len(unsealed) > 1 && (current.Revision > c.observedRevision || !c.areRemoved(unsealed)) {
				continue
			}
			if current.HasMember(c.self) {
				c.notifyMembers(camera, noticeOptions{})
			}
		}
		ended = append(ended, listed.GetFirstEpoch())
	}
	camera.endedEpochs = ended
}

func (c *Coordinator) areRemoved(members []mesh.Member) bool {
	return !slices.ContainsFunc(members, func(member mesh.Member) bool { return c.view.Node(member.Node) != nil })
}

// isInChargeOf reports whether this process maintains the records of subcluster: as one of its nodes, or as a voter if it has none.
func (c *Coordinator) isInChargeOf(subcluster control.SubclusterID) bool {
	own := c.view.Node(c.self.Node)
	return own != nil && (subcluster == own.Info.Subcluster || own.Info.Voter && !c.view.HasServingNode(subcluster))
}

// needsPreviousEnded reports whether this process cannot go on while a configuration in Record.Previous may be running.
func (c *Coordinator) needsPreviousEnded(camera *cameraState) bool {
	return camera.record.Owner == c.self || len(camera.committedCommands) > 0
}

// getCleanupTime returns when this process takes charge of a listed configuration that no owner waits for, or media.Never. Its nodes
// take turns, after the editor of the record.
func (c *Coordinator) getCleanupTime(camera *cameraState, listed record.Configuration, turnDuration time.Duration) media.Instant {
	members := listed.ListMembers()
	if index := slices.IndexFunc(members, func(member mesh.Member) bool { return member.Node == c.self.Node }); index >= 0 {
		return camera.epochAppliedAt.Add(time.Duration(index+1) * turnDuration)
	}
	if c.areRemoved(members) && c.isInChargeOf(camera.record.Subcluster) {
		return c.now
	}
	return media.Never
}

// getSealRequestTime returns from when this process asks for the seals of a listed configuration, or media.Never.
func (c *Coordinator) getSealRequestTime(camera *cameraState, listed record.Configuration, isUnsealed bool) media.Instant {
	switch current := camera.record; {
	case camera.hasEnded(listed):
		return media.Never
	case isUnsealed:
		return c.getCleanupTime(camera, listed, 0)
	case c.needsPreviousEnded(camera):
		return c.now
	case current.HasMember(c.self):
		return camera.epochAppliedAt.Add(sealRelayDelay)
	case current.IsAssigned():
		return media.Never
	default:
		return c.getCleanupTime(camera, listed, sealTimeout)
	}
}

// requestSeals sends the record to the members of the listed configurations. After sealTimeout it asks only reachable nodes, and less often.
func (c *Coordinator) requestSeals(camera *cameraState) {
	current, hasAsked := camera.record, false
	isRecent := camera.firstSealRequestAt == 0 || c.now < camera.firstSealRequestAt.Add(sealTimeout)
	for index, listed := range slices.Concat(current.Previous, current.Unsealed) {
		isUnsealed := index >= len(current.Previous)
		if !c.checkOrSchedule(camera, max(c.getSealRequestTime(camera, listed, isUnsealed), camera.nextSealRequestAt)) {
			continue
		}
		for _, member := range c.listUnsealedMembers(camera, listed) {
			if c.isReachable(member.Node) || isRecent && !isUnsealed {
				c.queueNotice(member.Node, camera.id, noticeOptions{needsReply: true, includesRecord: true})
				hasAsked = true
			}
		}
		if !isUnsealed && camera.firstSealRequestAt == 0 {
			camera.firstSealRequestAt = c.now
		}
	}
	if hasAsked {
		if camera.nextSealRequestAt = c.now.Add(sealTimeout); isRecent && camera.firstSealRequestAt != 0 {
			camera.nextSealRequestAt = c.now.Add(sealRetryInterval)
		}
		c.checkOrSchedule(camera, camera.nextSealRequestAt)
	}
}

// getSecondSilenceTime returns since when two of members have been silent, or media.Never. Their configuration cannot end meanwhile.
func (c *Coordinator) getSecondSilenceTime(members []mesh.Member, appliedAt media.Instant) media.Instant {
	times := []media.Instant{media.Never, media.Never}
	for _, member := range members {
		times = append(times, c.getSilenceTime(member, appliedAt))
	}
	slices.Sort(times)
	return times[1]
}

// getSealDeadline returns when a configuration moves to Record.Unsealed if its seals have been missing from the time since, or
// media.Never. A process that misses most voters is the one that is cut off, even if it reaches the control state, and after that its
// links return one by one.
func (c *Coordinator) getSealDeadline(since media.Instant) media.Instant {
	if since == media.Never || c.votersReachedAt == media.Never {
		return media.Never
	}
	return max(since.Add(sealTimeout), c.votersReachedAt.Add(recoveryDelay))
}

// getListedSealDeadline is getSealDeadline for the camera's current configuration, or one in Record.Previous.
func (c *Coordinator) getListedSealDeadline(camera *cameraState, listed record.Configuration) media.Instant {
	since := c.getSecondSilenceTime(c.listUnsealedMembers(camera, listed), camera.epochAppliedAt)
	if listed != camera.record.Configuration && camera.firstSealRequestAt != 0 {
		since = min(since, camera.firstSealRequestAt)
	}
	return c.getSealDeadline(since)
}

// shouldUpdateLists reports whether this process commits updateLists although nothing else changes.
func (c *Coordinator) shouldUpdateLists(camera *cameraState) bool {
	current, dueAt := camera.record, media.Never
	for _, listed := range current.Unsealed {
		if camera.hasEnded(listed) {
			dueAt = min(dueAt, c.getCleanupTime(camera, listed, 0))
		}
	}
	for _, listed := range current.Previous {
		switch {
		case !camera.hasEnded(listed):
			if c.needsPreviousEnded(camera) {
				dueAt = min(dueAt, c.getListedSealDeadline(camera, listed))
			}
		case len(camera.committedCommands) > 0:
			return true
		case current.Owner == c.self:
			dueAt = min(dueAt, camera.epochAppliedAt.Add(previousLifetime))
		case !current.IsAssigned():
			dueAt = min(dueAt, c.getCleanupTime(camera, listed, sealTimeout))
		}
	}
	return c.checkOrSchedule(camera, dueAt)
}

// updateLists sets the lists of next, which is to follow the camera's record: it adds the configuration that next replaces,
// removes those that have ended, and moves the overdue ones to Unsealed.
func (c *Coordinator) updateLists(camera *cameraState, next *record.Record) {
	running := camera.record.Previous
	if !next.IsSameAs(camera.record.Configuration) {
		running = camera.record.ListRunningConfigurations()
	}
	next.Previous, next.Unsealed = nil, slices.DeleteFunc(next.Unsealed, camera.hasEnded)
	for _, listed := range running {
		switch {
		case camera.hasEnded(listed):
		case c.now >= c.getListedSealDeadline(camera, listed):
			next.Unsealed = append(next.Unsealed, listed)
		default:
			next.Previous = append(next.Previous, listed)
		}
	}
}
