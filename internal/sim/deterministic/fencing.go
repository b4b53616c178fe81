package deterministic

import (
	"bytes"
	"encoding/binary"
	"slices"

	"example.com/fieldcam/internal/cluster/mesh"
	"example.com/fieldcam/internal/media"
	"example.com/fieldcam/internal/ownership/coordinator"
	"example.com/fieldcam/internal/ownership/record"
)

// Whenever the cluster relies on the end of an epoch, these checks compare that with the state of its members' processes. They
// read only the committed records, the Updates of each coordinator and the payloads in mesh messages, and parse no message.

// payloadMarker follows the capture's index in each payload, and precedes the camera's ID.
var payloadMarker = []byte{0xfc, 0xa5, 0x3e}

// fencingState is the ground truth of one camera's epochs.
type fencingState struct {
	// configurations holds every committed configuration that has members, in the order of their epochs.
	configurations []record.Configuration
	// serving is the highest epoch that its owner has started, with its roles.
	serving record.Configuration
	// hasHadOneDomain is set once a configuration has had both of its members in one failure domain.
	hasHadOneDomain bool
	owners          map[media.Epoch]mesh.ProcessID
	// endedAt holds, for each epoch, when the cluster first relied on its end.
	endedAt map[media.Epoch]media.Instant
}

// getLowestOpenEpoch returns the lowest epoch of a camera that the process has not told its data plane to refuse.
func (p *process) getLowestOpenEpoch(id media.CameraID) media.Epoch {
	if applied := p.updates[id].Record; applied != nil {
		return applied.Epoch
	}
	return 0
}

// getOwnedEpoch returns the epoch of a camera that the process may serve as its owner, or zero.
func (p *process) getOwnedEpoch(id media.CameraID) media.Epoch {
	if update := p.updates[id]; update.Record != nil && update.Record.Owner == p.self && !update.IsWaiting {
		return update.Record.Epoch
	}
	return 0
}

// checkUpdate runs when the coordinator gives update to the data plane.
func (p *process) checkUpdate(update coordinator.Update) {
	s, applied := p.sim, update.Record
	if applied == nil || int(update.Camera) > len(s.cameras) {
		return
	}
	c, previous := s.getCamera(update.Camera), p.updates[update.Camera].Record
	wasOwned := p.getOwnedEpoch(c.id) == applied.Epoch
	p.updates[c.id] = update
	switch {
	case previous != nil && applied.Epoch < previous.Epoch:
		s.reportViolation("broken_promise", "camera %d: node %d returns from epoch %d to %d", c.id, p.self.Node, previous.Epoch, applied.Epoch)
	case applied.IsAssigned() && c.findConfiguration(applied.Epoch) != applied.Configuration:
		s.reportViolation("epoch_conflict", "camera %d: node %d has %v, which no commit reserved", c.id, p.self.Node, applied.Configuration)
	case !wasOwned && p.getOwnedEpoch(c.id) != 0:
		c.checkEpochStart(applied)
	case previous != nil && applied.Epoch > previous.Epoch && applied.EpochIndex > 0 && applied.HasMember(p.self):
		s.writeTrace("node %d promises epoch %d of camera %d", p.self.Node, applied.Epoch, c.id)
	}
	if _, hasEnded := c.endedAt[applied.Epoch]; hasEnded && c.countPromises(applied.Configuration) > 1 {
		s.reportViolation("unfenced_epoch", "camera %d: two members have promised epoch %d after its end", c.id, applied.Epoch)
	}
	if onPromise := c.onPromise; onPromise != nil && previous != nil && applied.Epoch > previous.Epoch && applied.HasMember(p.self) {
		c.onPromise = nil
		onPromise(p.node)
	}
}

// countPromises returns the number of running members whose promise is exactly the epoch of roles.
func (c *camera) countPromises(roles record.Configuration) (count int) {
	for _, member := range roles.ListMembers() {
		if p := c.sim.getNode(member.Node).process; p != nil && p.self == member && p.getLowestOpenEpoch(c.id) == roles.Epoch {
			count++
		}
	}
	return count
}

// findConfiguration returns the roles of epoch, or the zero value if no committed configuration reserves it.
func (c *camera) findConfiguration(epoch media.Epoch) record.Configuration {
	for _, committed := range slices.Backward(c.configurations) {
		if committed.Reserves(epoch) {
			return committed.AtEpoch(epoch)
		}
	}
	return record.Configuration{}
}

// checkEpochStart runs when the owner of an epoch starts to serve it.
func (c *camera) checkEpochStart(started *record.Record) {
	c.sim.writeTrace("node %d starts epoch %d of camera %d", started.Owner.Node, started.Epoch, c.id)
	c.checkOwner(started.Epoch, started.Owner.Process)
	if started.Epoch > c.serving.Epoch {
		if c.serving = started.Configuration; started.EpochIndex > 0 {
			c.sim.summary.PromisedEpochs++
		}
	}
	c.requireEnded(started.Epoch, started.Unsealed, "a later one starts")
}

func (c *camera) checkOwner(epoch media.Epoch, owner mesh.ProcessID) {
	if known, isKnown := c.owners[epoch]; isKnown && known != owner {
		c.sim.reportViolation("epoch_conflict", "camera %d: processes %d and %d both own epoch %d", c.id, known, owner, epoch)
	}
	c.owners[epoch] = owner
}

// checkCommit verifies that a new configuration passes all earlier reservations, and that the record lists those that can run.
func (c *camera) checkCommit(committed *record.Record) {
	c.gateways.noteCommit(committed)
	if last := len(c.configurations) - 1; last < 0 || !committed.IsSameAs(c.configurations[last]) {
		if last >= 0 && committed.GetFirstEpoch() < c.configurations[last].GetEndEpoch() {
			c.sim.reportViolation("epoch_conflict", "camera %d: %v is in the reservation of %v", c.id, committed.Configuration, c.configurations[last])
		}
		if committed.IsAssigned() {
			c.configurations = append(c.configurations, committed.Configuration)
			c.hasHadOneDomain = c.hasHadOneDomain || c.sim.getNode(committed.Owner.Node).getDomain() == c.sim.getNode(committed.Replica.Node).getDomain()
		}
	}
	c.requireEnded(committed.GetFirstEpoch(), slices.Concat(committed.Previous, committed.Unsealed), "a record omits it")
}

// requireEnded verifies that no epoch below end can serve again, except those of the exempt configurations. That holds once
// at most one of its members is still running and has promised no higher epoch.
func (c *camera) requireEnded(end media.Epoch, exempt []record.Configuration, occasion string) {
	for _, configuration := range c.configurations {
		if slices.ContainsFunc(exempt, configuration.IsSameAs) {
			continue
		}
		for epoch := configuration.GetFirstEpoch(); epoch < min(end, configuration.GetEndEpoch()); epoch++ {
			if _, hasEnded := c.endedAt[epoch]; hasEnded {
				continue
			}
			c.endedAt[epoch] = c.sim.now
			openMembers := slices.DeleteFunc(configuration.ListMembers(), func(member mesh.Member) bool {
				p := c.sim.getNode(member.Node).process
				return p == nil || p.self != member || p.getLowestOpenEpoch(c.id) > epoch
			})
			if len(openMembers) > 1 {
				c.sim.reportViolation("unfenced_epoch", "camera %d: members %v still accept epoch %d when %s", c.id, openMembers, epoch, occasion)
			}
		}
	}
}

// carriedFrame is a capture in a message of the process that owned epoch when it sent the message.
type carriedFrame struct {
	camera       *camera
	captureIndex int
	epoch        media.Epoch
}

// listCarriedFrames finds the payloads in a message that p sends as their cameras' owner.
func (p *process) listCarriedFrames(data []byte) (frames []carriedFrame) {
	for offset := 4; offset < len(data); offset += len(payloadMarker) {
		distance := bytes.Index(data[offset:len(data)-1], payloadMarker)
		if distance < 0 {
			break
		}
		offset += distance
		id, index := media.CameraID(data[offset+len(payloadMarker)]), int(binary.BigEndian.Uint32(data[offset-4:]))
		if epoch := p.getOwnedEpoch(id); epoch != 0 && index < len(p.sim.getCamera(id).captures) {
			frames = append(frames, carriedFrame{p.sim.getCamera(id), index, epoch})
		}
	}
	return frames
}

// noteReceivedFrames records the epochs under which p can accept frames, which have just reached its shards.
func (p *process) noteReceivedFrames(frames []carriedFrame) {
	for _, f := range frames {
		if f.camera.findConfiguration(f.epoch).HasMember(p.self) && p.getLowestOpenEpoch(f.camera.id) <= f.epoch {
			captured := &f.camera.captures[f.captureIndex]
			captured.acceptedEpochs = append(captured.acceptedEpochs, f.epoch)
		}
	}
}

// checkRelease runs when a frame is stored or published under epoch.
func (c *camera) checkRelease(frame *media.Frame, epoch media.Epoch, action string) {
	c.checkFencing(frame.Sequence, epoch, action)
	if captured := c.findCapture(frame); captured != nil && !slices.Contains(captured.acceptedEpochs, epoch) {
		c.sim.reportViolation("unaccepted_frame", "camera %d: sequence %#x was %s under epoch %d, and second members had it under %v",
			c.id, frame.Sequence, action, epoch, captured.acceptedEpochs)
	}
}

// checkFencing runs when a frame is stored, published or acknowledged under epoch.
func (c *camera) checkFencing(sequence media.Sequence, epoch media.Epoch, action string) {
	sent := c.sentFrames[sequence]
	endedAt, hasEnded := c.endedAt[epoch]
	switch {
	case sent == nil:
		c.sim.reportViolation("corrupt_frame", "camera %d: sequence %#x was %s and never sent", c.id, sequence, action)
	case sent.isRevoked:
		c.sim.reportViolation("revoked_frame", "camera %d: sequence %#x was %s", c.id, sequence, action)
	case epoch < sent.agentEpoch || (hasEnded && sent.at > endedAt):
		c.sim.reportViolation("stale_epoch_frame", "camera %d: sequence %#x was %s under epoch %d", c.id, sequence, action, epoch)
	}
}
