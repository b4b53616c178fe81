package deterministic

import (
	"bytes"
	"encoding/binary"
	"slices"

	"example.com/fieldcam/internal/agent/core"
	"example.com/fieldcam/internal/cluster/mesh"
	"example.com/fieldcam/internal/fanout"
	"example.com/fieldcam/internal/media"
	"example.com/fieldcam/internal/ownership/record"
	"example.com/fieldcam/internal/store"
)

// Each check runs in the step that could violate it. Checks that docs/simulator.md also has keep
// their names.

func (c *camera) checkAcknowledgement(sequence media.Sequence, epoch media.Epoch) {
	c.checkFencing(sequence, epoch, "acknowledged")
	holders := c.sim.filterNodes(func(n *node) bool { return n.disk.reported[c.id].Contains(sequence) })
	switch {
	case len(holders) < 2:
		c.sim.reportViolation("early_acknowledgement", "camera %d: sequence %#x has %d synced copies", c.id, sequence, len(holders))
	case countDistinct(holders, (*node).getDomain) < 2 && !c.hasHadOneDomain:
		c.sim.reportViolation("early_acknowledgement", "camera %d: sequence %#x is synced in one failure domain", c.id, sequence)
	}
	c.acknowledged.AddSequence(sequence)
	c.sim.summary.AcknowledgedFrames++
	c.sim.updateDigest(sequence)
}

func (c *camera) checkSession(a *agent, session core.SessionInfo) {
	c.sim.writeTrace("camera %d has a session: %+v", c.id, session)
	if session.Epoch < a.highestEpoch {
		c.sim.reportViolation("epoch_conflict", "camera %d accepted %+v after epoch %d", c.id, session, a.highestEpoch)
	}
	if _, isStarted := c.owners[session.Epoch]; !isStarted {
		c.sim.reportViolation("unfenced_epoch", "camera %d has a session of epoch %d, which has not started", c.id, session.Epoch)
	}
	c.checkOwner(session.Epoch, mesh.ProcessID(session.OwnerProcess))
	c.noteGrant(session.Epoch, session.Incarnation)
	a.highestEpoch = session.Epoch
}

// checkPayload verifies that frame was captured on its track and that its sequence names no other frame. It
// returns the capture, or nil for an event, which the agent makes itself.
func (c *camera) checkPayload(frame *media.Frame) (captured *capture) {
	expected := frame.Payload
	if frame.Track != media.TrackEvent {
		if captured = c.findCapture(frame); captured == nil {
			c.sim.reportViolation("corrupt_frame", "camera %d: sequence %#x was not captured as %v", c.id, frame.Sequence, frame.Track)
			return nil
		}
		expected = captured.payload
	}
	sent := c.sentFrames[frame.Sequence]
	if sent != nil && sent.payload == nil {
		sent.payload = bytes.Clone(expected)
	}
	if sent == nil || !frame.HasValidTrack() || !bytes.Equal(sent.payload, frame.Payload) {
		c.sim.reportViolation("corrupt_frame", "camera %d: sequence %#x has another frame's payload", c.id, frame.Sequence)
	}
	return captured
}

func (c *camera) findCapture(frame *media.Frame) *capture {
	if len(frame.Payload) < 4 || frame.Track == media.TrackEvent {
		return nil
	}
	if index := int(binary.BigEndian.Uint32(frame.Payload)); index < len(c.captures) && c.captures[index].track == frame.Track {
		return &c.captures[index]
	}
	return nil
}

func (v *viewer) checkItem(item *fanout.Item) {
	c, s, sequence := v.camera, v.camera.sim, item.Frame.Sequence
	series, captured := sequence.Series(), c.checkPayload(&item.Frame)
	c.checkFencing(sequence, item.Epoch, "delivered")
	// A viewer that has seen an epoch may rely on the end of the earlier ones.
	if item.Epoch > c.serving.Epoch {
		s.reportViolation("unfenced_epoch", "camera %d: sequence %#x was delivered under epoch %d, which has not started", c.id, sequence, item.Epoch)
	}
	last := v.subscription.After[series]
	missing := media.SequenceRange{Start: last + 1, End: sequence}
	switch {
	case sequence <= last:
		s.reportViolation("order", "camera %d: sequence %#x follows %#x", c.id, sequence, last)
	case item.Epoch < v.subscription.Epoch:
		s.reportViolation("epoch_conflict", "camera %d: viewer received epoch %d after %d", c.id, item.Epoch, v.subscription.Epoch)
	case last != 0 && item.Gap != missing && item.Gap.Len()+missing.Len() > 0:
		s.reportViolation("unreported_gap", "camera %d: gap is %v, expected %v", c.id, item.Gap, missing)
	case missing.Len() > 0 && !item.Frame.IsKeyframe():
		s.reportViolation("undecodable_frame", "camera %d: sequence %#x follows a gap and is not a keyframe", c.id, sequence)
	case series != media.SeriesMain && !v.subscription.FurtherSeries.Contains(series):
		s.reportViolation("unrequested_series", "camera %d: viewer received sequence %#x", c.id, sequence)
	case captured != nil && item.EarliestCapture+v.process.startedAt > captured.at:
		s.reportViolation("unmarked_delay", "camera %d: sequence %#x is older than its age bound", c.id, sequence)
	}
	if captured != nil && captured.track.IsVideo() {
		v.pictureCapturedAt = max(v.pictureCapturedAt, captured.at)
	}
	if captured != nil && captured.track == media.TrackAudio {
		v.soundCapturedAt = captured.at
	}
	if item.Gap.Len() > 0 {
		s.writeTrace("viewer of camera %d has a gap: %#x to %#x", c.id, item.Gap.Start, item.Gap.End)
		s.summary.Gaps[series]++
	}
	s.summary.DeliveredFrames[series]++
	s.updateDigest(sequence)
}

// checkRecordChange verifies a compare-and-swap.
func (s *Simulation) checkRecordChange(previous, next *record.Record) {
	if next.Configuration != previous.Configuration {
		s.summary.EpochChanges++
		if next.Epoch <= previous.Epoch {
			s.reportViolation("epoch_conflict", "camera %d: %v follows %v", next.Camera, next.Configuration, previous.Configuration)
		}
	}
	for _, unsealed := range next.Unsealed {
		if !previous.IsUnsealed(unsealed.Epoch) {
			s.summary.UnsealedEpochs++
		}
	}
	var members []*node
	for _, member := range next.ListMembers() {
		members = append(members, s.getNode(member.Node))
	}
	if countDistinct(members, (*node).getID) < len(members) || next.HasStandby() && countDistinct(members, (*node).getDomain) < len(members) {
		s.reportViolation("under_replicated", "camera %d: members of %v share a node or a failure domain", next.Camera, next.Configuration)
	}
	s.checkSubclusters(previous, next)
	if int(next.Camera) <= len(s.cameras) {
		s.getCamera(next.Camera).checkCommit(next)
	}
}

func countDistinct[Key comparable](nodes []*node, getKey func(*node) Key) int {
	keys := map[Key]bool{}
	for _, n := range nodes {
		keys[getKey(n)] = true
	}
	return len(keys)
}

// checkSubclusters verifies that all members are in the record's subcluster, and that the list of footage only grows.
func (s *Simulation) checkSubclusters(previous, next *record.Record) {
	if !previous.IsUnplaced && previous.Subcluster != next.Subcluster {
		s.summary.Evacuations++
	}
	for _, member := range next.ListMembers() {
		if next.IsUnplaced || s.getNode(member.Node).info.Subcluster != next.Subcluster {
			s.reportViolation("split_pair", "camera %d: %v is not in subcluster %d", next.Camera, next.Configuration, next.Subcluster)
		}
	}
	for _, subcluster := range previous.ListFootageSubclusters() {
		if !slices.Contains(next.ListFootageSubclusters(), subcluster) {
			s.reportViolation("unlisted_footage", "camera %d: subcluster %d has left the list", next.Camera, subcluster)
		}
	}
}

// checkFootageIsListed runs before n stores a frame of the camera.
func (c *camera) checkFootageIsListed(n *node) {
	if current := c.getRecord(); !slices.Contains(current.ListFootageSubclusters(), n.info.Subcluster) {
		c.sim.reportViolation("unlisted_footage", "camera %d: node %d stores a frame, and %+v lacks its subcluster", c.id, n.info.ID, current.Subclusters)
	}
}

// checkRecovery verifies that a reopened store has every frame that its node reported as synced.
func (s *Simulation) checkRecovery(n *node, reopened *store.Store) {
	for _, c := range s.cameras {
		recovered := reopened.Sequences(c.id)
		for _, reported := range n.disk.reported[c.id] {
			if !n.disk.hasLostData && recovered.Intersect(reported).Count() != reported.Len() {
				s.reportViolation("synced_frame_lost", "node %d, camera %d: recovered %v of %v",
					n.info.ID, c.id, recovered.Intersect(reported), reported)
			}
		}
	}
}

func (s *Simulation) checkMemory(p *process, used int64) {
	if limit := s.config.MemoryLimitBytes; used < 0 || (limit > 0 && used > limit) {
		s.reportViolation("memory_budget", "a shard of node %d uses %d bytes, limit %d", p.self.Node, used, limit)
	}
}

func (s *Simulation) updateDigest(sequence media.Sequence) {
	const fnvPrime = 1099511628211
	s.summary.Digest = (s.summary.Digest ^ uint64(sequence) ^ uint64(s.now)) * fnvPrime
}
