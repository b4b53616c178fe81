package shard

import (
	"time"

	"example.com/fieldcam/internal/media"
	"example.com/fieldcam/internal/wire"
)

// maxManagementMessagesPerSecond bounds the work that one agent can cause. The reader asks again for what is dropped.
const maxManagementMessagesPerSecond = 1024

// managementState is a session's end of the management channel. It is allocated for the first message of either side.
type managementState struct {
	// report is the agent's latest one in this session, or nil.
	report *wire.Report
	// desired is as of the latest review or details.
	desired [wire.TopicCount]uint64
	// readPath carried the agent's latest wire.Read, and carries the chunks.
	readPath     wire.PathID
	messageCount int
	countedUntil media.Instant
}

// SendRead sends read to the camera's agent. If this node is the owner and cannot, Outputs.HandleAgentMessage gets a wire.Chunk
// with the reason.
func (g *Group) SendRead(camera media.CameraID, read wire.Read) {
	g.pushAgentMessage(agentMessage{camera: camera, read: &read}, maxQueuedAgentMessages/2)
}

// SendChunk sends chunk to the camera's enrolled agent if it has a session with this node.
func (g *Group) SendChunk(camera media.CameraID, chunk wire.Chunk) {
	g.pushAgentMessage(agentMessage{camera: camera, chunk: &chunk}, maxQueuedAgentMessages/2)
}

// sendManagementMessage takes the session of a camera that this node owns, or nil.
func (s *Shard) sendManagementMessage(current *session, m *agentMessage) {
	var failure wire.ReadFailure
	switch {
	case current == nil || m.read != nil && m.read.SessionKey != current.publicKey:
		failure = wire.ReadOffline
	case !current.hello.AcceptsManagement:
		failure = wire.ReadUnsupported
	case current.grant.Provisional:
		failure = wire.ReadUnapproved
	case m.read != nil && m.read.Spool != current.hello.Spool:
		failure = wire.ReadOffline
	case m.read != nil:
		m.read.SessionKey, m.read.Spool = wire.PublicKey{}, 0
		current.receiver.SendUrgentMessage(s.now, m.read.Encode(), s.plaintext[:0], current.sendPacket)
	case current.management != nil:
		m.chunk.SentMicros = time.Duration(s.now).Microseconds()
		current.receiver.SendMessageOnPath(current.management.readPath, m.chunk.Encode(), s.plaintext[:0], current.sendPacket)
	}
	if failure != 0 && m.read != nil {
		s.effects.agentMessages = append(s.effects.agentMessages, agentMessage{camera: m.camera, data: wire.Chunk{ID: m.read.ID, Failure: failure}.Encode()})
	}
}

// isManageable excludes a provisional device, which may be a clone, because a desired state holds secrets.
func (s *session) isManageable() bool { return s.hello.AcceptsManagement && !s.grant.Provisional }

func (s *session) getOrCreateManagement() *managementState {
	if s.management == nil {
		s.management = &managementState{}
	}
	return s.management
}

// handleManagementMessage keeps message.
func (s *session) handleManagementMessage(path wire.PathID, message []byte) {
	if !s.isManageable() {
		return
	}
	sh, m := s.camera.shard, s.getOrCreateManagement()
	if sh.now >= m.countedUntil {
		m.messageCount, m.countedUntil = 0, sh.now.Add(time.Second)
	}
	if m.messageCount++; m.messageCount > maxManagementMessagesPerSecond {
		sh.group.CountDrops(DropRateLimited, 1)
		return
	}
	if report, isReport := wire.ParseReport(message); isReport {
		if m.report == nil || report.Number > m.report.Number {
			m.report = &report
		}
		s.readDesiredRevisions()
		s.sendOffer()
		return
	}
	if _, isRead := wire.ParseRead(message); isRead {
		m.readPath = path
	}
	sh.effects.agentMessages = append(sh.effects.agentMessages, agentMessage{camera: s.camera.id, data: message})
}

// readDesiredRevisions reports whether they have changed.
func (s *session) readDesiredRevisions() bool {
	getRevisions := s.camera.shard.config.DesiredRevisions
	if getRevisions == nil || !s.isManageable() {
		return false
	}
	desired := getRevisions(s.camera.id)
	if s.management == nil && desired == [wire.TopicCount]uint64{} || s.management != nil && desired == s.management.desired {
		return false
	}
	s.getOrCreateManagement().desired = desired
	return true
}

// refreshDesiredState tells the agent of a change in its desired state.
func (s *session) refreshDesiredState() {
	if s.readDesiredRevisions() {
		s.repeatOffer()
	}
}

// repeatOffer sends an offer if the agent has reported other revisions than the desired ones.
func (s *session) repeatOffer() {
	if s.management == nil {
		return
	}
	var reported [wire.TopicCount]uint64
	if report := s.management.report; report != nil {
		for topic := range reported {
			reported[topic] = report.Topics[topic].Revision
		}
	}
	if reported != s.management.desired && !s.camera.shard.lacksQuorum {
		s.sendOffer()
	}
}

// sendOffer changes no revision without a quorum, because this node's desired state may then be older than the agent's.
func (s *session) sendOffer() {
	sh, m := s.camera.shard, s.management
	offer := wire.Offer{Revisions: m.desired}
	if m.report != nil {
		offer.ReportNumber = m.report.Number
		for topic := 0; sh.lacksQuorum && topic < len(offer.Revisions); topic++ {
			offer.Revisions[topic] = m.report.Topics[topic].Revision
		}
	}
	s.receiver.SendUrgentMessage(sh.now, offer.Encode(), sh.plaintext[:0], s.sendPacket)
}

// attachReport adds the agent's report to the details of its status. Details whose report has not arrived are removed, because they would
// replace the report that the directory has from the previous session.
func (s *session) attachReport(status *wire.AgentStatus) {
	if details := status.Details; details != nil {
		s.readDesiredRevisions()
		if details.IsManageable, details.Report = s.hello.AcceptsManagement, nil; s.management != nil {
			details.Report = s.management.report
		}
		if details.HasReport && details.Report == nil && s.isManageable() {
			status.Details = nil
		}
	}
	s.repeatOffer()
}
