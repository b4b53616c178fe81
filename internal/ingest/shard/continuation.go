package shard

import (
	"slices"

	"example.com/fieldcam/internal/media"
	"example.com/fieldcam/internal/wire"
)

// continuation lets a session outlive its epoch if the owner stays, so that the camera's links lose no time
// to a handshake and resend no partial frame. See journal/failover.md.
type continuation struct {
	// agentEpoch is the highest epoch that the agent knows: that of the Welcome, or a later wire.AgentStatus.Epoch.
	agentEpoch media.Epoch
	// withheldAcks are durable frames of an epoch above agentEpoch. An agent must know the epoch of each durable ack.
	withheldAcks media.SequenceSet
	// hasDroppedLive says that replication refused a live frame. Only a handshake resumes from such a frame.
	hasDroppedLive bool
}

func (s *session) canContinue() bool { return !s.hasDroppedLive }

func (s *session) isAgentBehind() bool { return s.agentEpoch < s.grant.Epoch }

// continueSession moves the session to epoch if a handshake would give it the same grant, and else ends it.
func (c *camera) continueSession(epoch media.Epoch) {
	s := c.session
	if c.entry.Epoch != epoch { // The session may yet continue in the later one.
		return
	}
	if !s.isOutdated() {
		hello := s.hello
		hello.Incarnation = s.grant.Incarnation
		if grant, err := c.shard.replicator.GrantSession(c.id, hello); err == nil && grant.Incarnation == hello.Incarnation {
			s.grant.Epoch, s.grant.Demand, s.startedAt = epoch, grant.Demand, c.shard.now
			s.sendNotice(wire.Notice{Addresses: c.shard.config.ListAddresses(c.id)})
			return
		}
	}
	c.endSession()
}

// isOutdated reports whether the record no longer gives the session's grant, or its epoch has ended and it cannot continue.
func (s *session) isOutdated() bool {
	c := s.camera
	record := c.entry.record
	return !c.shard.replicator.CanSubmit(c.id, s.grant.Epoch) || !slices.Equal(record.Withheld, s.grant.Withheld) ||
		s.grant.Provisional != (record.EnrolledSpool != s.hello.Spool) || c.isFenced(s.hello.Spool) || s.publicKey != record.GetSessionKey() ||
		!s.canContinue() && record.Epoch != s.grant.Epoch
}

// endOutdatedSession makes the agent of an outdated session handshake.
func (c *camera) endOutdatedSession() {
	if c.session != nil && c.session.isOutdated() {
		c.endSession()
	}
}

// acknowledgeFrames sends a durable ack, or withholds it until the agent knows the epoch.
func (s *session) acknowledgeFrames(sequences media.SequenceRange) {
	if s.isAgentBehind() {
		s.withheldAcks.Add(sequences)
	} else {
		s.receiver.MarkDurable(s.camera.shard.now, sequences)
	}
}

func (s *session) observeAgentEpoch(epoch media.Epoch) {
	withheld := s.withheldAcks
	s.agentEpoch, s.withheldAcks = max(s.agentEpoch, epoch), nil
	for _, sequences := range withheld {
		s.acknowledgeFrames(sequences)
	}
}
