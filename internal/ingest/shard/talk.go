package shard

import (
	"time"

	"example.com/fieldcam/internal/media"
	"example.com/fieldcam/internal/wire"
)

const (
	// maxReceiptCredit and minQueryInterval bound the work that an agent can cause.
	maxReceiptCredit = 8
	minQueryInterval = 250 * time.Millisecond
)

// talkState limits the messages of a session's agent that reach Outputs.HandleAgentMessage.
type talkState struct {
	receiptCredit uint8
	nextQueryAt   media.Instant
}

// SendSpeech sends speech, whose Origin is a media.Instant, to the camera's agent. If this node is the owner and cannot,
// Outputs.HandleAgentMessage gets a wire.SpeechReceipt with the reason.
func (g *Group) SendSpeech(camera media.CameraID, speech wire.Speech) {
	g.pushAgentMessage(agentMessage{camera: camera, speech: &speech}, maxQueuedAgentMessages)
}

// SendAlertAnswer sends answer to the camera's agent if it has a session with this node.
func (g *Group) SendAlertAnswer(camera media.CameraID, answer wire.AlertAnswer) {
	g.pushAgentMessage(agentMessage{camera: camera, data: answer.Encode()}, maxQueuedAgentMessages)
}

// sendOrRefuseTalk takes the session of a camera that this node owns, or nil.
func (s *Shard) sendOrRefuseTalk(current *session, m *agentMessage) {
	var refusal wire.SpeechState
	switch {
	case current == nil:
		refusal = wire.SpeechOffline
	case !current.hello.AcceptsSpeech:
		refusal = wire.SpeechUnsupported
	case current.grant.Provisional:
		refusal = wire.SpeechUnapproved
	default:
		current.sendTalkMessage(m)
	}
	if refusal != 0 && m.speech != nil {
		receipt := wire.SpeechReceipt{Talk: m.speech.Talk, State: refusal}
		s.effects.agentMessages = append(s.effects.agentMessages, agentMessage{camera: m.camera, data: receipt.Encode()})
	}
}

func (s *session) sendTalkMessage(m *agentMessage) {
	if m.speech != nil {
		m.speech.Origin = s.receiver.ConvertToSessionTime(media.Instant(m.speech.Origin))
		m.data, s.receiptCredit = m.speech.Encode(), min(s.receiptCredit+1, maxReceiptCredit)
	}
	s.receiver.SendUrgentMessage(s.camera.shard.now, m.data, s.camera.shard.plaintext[:0], s.sendPacket)
}

// handleTalkMessage keeps message.
func (s *session) handleTalkMessage(message []byte) {
	sh := s.camera.shard
	if _, isReceipt := wire.ParseSpeechReceipt(message); isReceipt && s.receiptCredit > 0 {
		s.receiptCredit--
	} else if !isReceipt && sh.now >= s.nextQueryAt {
		s.nextQueryAt = sh.now.Add(minQueryInterval)
	} else {
		return
	}
	sh.effects.agentMessages = append(sh.effects.agentMessages, agentMessage{camera: s.camera.id, data: message})
}
