package shard

import (
	"example.com/fieldcam/internal/media"
	"example.com/fieldcam/internal/wire"
)

// maxQueuedAgentMessages limits input.agentMessages, of which management may take half. Their senders repeat what is dropped.
const maxQueuedAgentMessages = 1024

// agentMessage is a message of talk-back or management to or from the agent of camera. Any of speech, read and chunk replaces data.
type agentMessage struct {
	camera media.CameraID
	speech *wire.Speech
	read   *wire.Read
	chunk  *wire.Chunk
	data   []byte
}

func (g *Group) pushAgentMessage(message agentMessage, maxQueueLength int) {
	g.SelectShard(message.camera).inbox.edit(func(in *input) {
		if len(in.agentMessages) < maxQueueLength {
			in.agentMessages = append(in.agentMessages, message)
		} else {
			g.CountDrops(DropQueueFull, 1)
		}
	})
}

// sendAgentMessages does not wait for the batch of an unwatched camera.
func (s *Shard) sendAgentMessages(messages []agentMessage) {
	for index := range messages {
		switch m, e := &messages[index], s.findEntry(messages[index].camera); {
		case !e.hasOwner() || e.Owner != s.self:
		case m.read != nil || m.chunk != nil:
			s.sendManagementMessage(e.findConnectedSession(), m)
		default:
			s.sendOrRefuseTalk(e.findConnectedSession(), m)
		}
	}
}

func (e *entry) findConnectedSession() *session {
	if e.camera == nil || !e.camera.isConnected {
		return nil
	}
	return e.camera.session
}
