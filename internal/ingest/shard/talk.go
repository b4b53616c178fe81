package shard

import (
	"time"

	"example.com/fieldcam/internal/media"
	"example.com/fieldcam/internal/wire"
)

const (
	// maxQueuedTalkMessages limits input.talkMessages. The speaker's node sends again what is dropped.
	maxQueuedTalkMessages = 1024
	// maxReceiptCredit and minQueryInterval bound the work that an agent can cause.
	maxReceiptCredit = 8
	minQueryInterval = 250 * time.Millisecond
)

// talkMessage is a message of talk-back or management to or from the agent of camera. Any of speech, read and chunk replaces data.
type talkMessage struct {
	camera media.CameraID
	speech *wire.Speech
	read   *wire.Read
	chunk  *wire.Chunk
	data   []byte
}

// talkState limits the messages of a session's agent that reach Outputs.HandleTalkMessage.
type talkState struct {
	receiptCredit uint8
	nextQueryAt   media.Instant
}

// SendSpeech sends speech, whose Origin is a media.Instant, to the camera's agent. If this node is the owner and cannot,
// Outputs.HandleTalkMessage gets a wire.SpeechReceipt with the reason.
func (g *Group) SendSpeech(camera media.CameraID, speech wire.Speech) {
	g.pushTalkMessage(talkMessage{camera: camera, speech: &speech}, maxQueuedTalkMessages)
}

// SendAlertAnswer sends answer to the camera's agent if it has a session with this node.
func (g *Group) SendAlertAnswer(camera media.CameraID, answer wire.AlertAnswer) {
	g.pushTalkMessage(talkMessage{camera: camera, data: answer.Encode()}, maxQueuedTalkMessages)
}

func (g *Group) pushTalkMessage(message talkMessage, maxQueueLength int) {
	g.SelectShard(message.camera).inbox.edit(func(in *input) {
		if len(in.talkMessages) < maxQueueLength {
			in.talkMessages = append(in.talkMessages, message)
		} else {
			g.CountDrops(DropQueueFull, 1)
		}
	})
}

// sendTalkMessages does not wait for the batch of an unwatched camera.
func (s *Shard) sendTalkMessages(messages []talkMessage) {
	for _, m := range messages {
		e := s.findEntry(m.camera)
		if !e.hasOwner() || e.Owner != s.self {
			continue
		}
		var refusal wire.SpeechState
		switch current := e.findConnectedSession(); {
		case m.read != nil || m.chunk != nil:
			s.sendManagementMessage(current, &m)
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
			s.effects.talkMessages = append(s.effects.talkMessages, talkMessage{camera: m.camera, data: receipt.Encode()})
		}
	}
}

func (e *entry) findConnectedSession() *session {
	if e.camera == nil || !e.camera.isConnected {
		return nil
	}
	return e.camera.session
}

func (s *session) sendTalkMessage(m talkMessage) {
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
	sh.effects.talkMessages = append(sh.effects.talkMessages, talkMessage{camera: s.camera.id, data: message})
}
