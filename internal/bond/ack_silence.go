package bond

import (
	"time"

	"example.com/fieldcam/internal/media"
	"example.com/fieldcam/internal/wire"
)

// ackJitterAllowance is how late an ack may be before it is overdue. One lost ack exceeds it.
const ackJitterAllowance = 10 * time.Millisecond

// IsWatched reports whether the newest ack said that the camera has a viewer. A session starts with that assumption.
func (s *Sender) IsWatched() bool { return s.feedback.IsWatched }

// IsAckOverdue reports whether a viewer waits and an ack has not come in time. It is valid once NextPacket has returned false.
func (s *Sender) IsAckOverdue(now media.Instant) bool {
	return s.feedback.IsWatched && now >= s.ackOverdueAt
}

// MissesAllAcks reports whether a viewer waits and every path is stalled, so that the owner has probably failed.
func (s *Sender) MissesAllAcks() bool { return s.feedback.IsWatched && s.findFastestPath() == nil }

// FindEarliestPath returns the eligible path on which a packet would arrive first, among the usable ones that are not narrow.
func (s *Sender) FindEarliestPath(now media.Instant, isEligible func(wire.PathID) bool) (id wire.PathID, exists bool) {
	earliest := media.Never
	for _, p := range s.paths {
		if arrival := p.predictArrival(now); arrival < earliest && !p.isStalled && p.MeanRate >= lowBandwidthThreshold && isEligible(p.id) {
			id, earliest = p.id, arrival
		}
	}
	return id, earliest != media.Never
}

// WorkedUntilLastAck reports whether only the owner has silenced the path: it worked when the newest ack arrived, or a node has just refused it.
func (s *Sender) WorkedUntilLastAck(id wire.PathID) bool {
	p := s.pathsByID[id]
	return p != nil && (!p.isStalled || p.isAbandoned && !p.isDown || p.stalledAt > s.clock.updatedAt)
}
