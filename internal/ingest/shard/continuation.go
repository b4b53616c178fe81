package shard

import (
	"example.com/fieldcam/internal/media"
	"example.com/fieldcam/internal/wire"
)

// continuation lets a session outlive its epoch if only the replica changes, so that the camera's links lose no time
// to a handshake and resend no partial frame. See journal/failover.md.
type continuation struct {
	// agentEpoch is the highest wire.AgentStatus.Epoch of the session.
	agentEpoch media.Epoch
	// withheldAcks are durable frames of an epoch above agentEpoch. An agent must know the epoch of each durable ack.
	withheldAcks media.SequenceSet
	// hasDroppedLive says that replication refused a live frame. Only a handshake resumes from such a frame.
	hasDroppedLive bool
}

func (s *session) canContinue() bool { return s.agentEpoch != 0 && !s.hasDroppedLive }

func (s *session) isAgentBehind() bool { return s.agentEpoch != 0 && s.agentEpoch < s.grant.Epoch }

// awaitsNewReplica reports whether the session's sealed epoch is still current and has lost its replica.
func (s *session) awaitsNewReplica() bool {
	c := s.camera
	return s.canContinue() && c.entry.Epoch == s.grant.Epoch && c.entry.Owner == c.shard.self && c.shard.findHealth(c.entry.Replica) == nil
}

// continueSession moves the session to epoch if a handshake would give it the same grant, and else ends it.
func (c *camera) continueSession(epoch media.Epoch) {
	s := c.session
	if s.canContinue() && s.grant.Epoch+1 == epoch {
		hello := s.hello
		hello.Incarnation = s.grant.Incarnation
		if grant, err := c.shard.replicator.GrantSession(c.id, hello); err == nil && grant.Epoch == epoch && grant.Incarnation == hello.Incarnation {
			s.grant.Epoch, s.grant.Demand, s.startedAt = epoch, grant.Demand, c.shard.now
			s.sendNotice(wire.Notice{})
		}
	}
	c.endOutdatedSession()
}

// endOutdatedSession ends a session whose grant is outdated, or whose epoch is sealed and cannot continue. The agent then handshakes.
func (c *camera) endOutdatedSession() {
	s := c.session
	if s != nil && (!s.matchesRecord(c.entry.record) || c.isFenced(s.hello.Spool) || !s.canContinue() && c.shard.replicator.Status(c.id).IsSealed) {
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
