package core

import (
	"errors"

	"example.com/fieldcam/internal/agent/speech"
	"example.com/fieldcam/internal/media"
	"example.com/fieldcam/internal/wire"
)

var errNoSpeechOutput = errors.New("the agent has no output for speech")

// noSpeechOutput stands in for a nil Config.SpeechOutput.
type noSpeechOutput struct{}

func (noSpeechOutput) Prepare() (bool, error)                { return false, errNoSpeechOutput }
func (noSpeechOutput) FindOtherSpeaker(media.Instant) string { return "" }
func (noSpeechOutput) Play(speech.Packet) bool               { return false }

func (c *Core) getSpeechOutput() speech.Output {
	if c.config.SpeechOutput == nil {
		return noSpeechOutput{}
	}
	return c.config.SpeechOutput
}

func (c *Core) handleMessage(now media.Instant, message []byte) {
	if wire.IsManagementMessage(message) {
		c.handleManagementMessage(now, message)
	} else if !wire.IsTalkMessage(message) {
		c.handleNotice(now, message)
	} else if parsed, isSpeech := wire.ParseSpeech(message); isSpeech {
		c.handleSpeech(now, &parsed)
	} else if answer, isAnswer := wire.ParseAlertAnswer(message); isAnswer {
		c.handleAlertAnswer(answer)
	}
}

// handleSpeech ignores a message whose age nothing bounds yet. The first ack of the session does, and the loss is then repaired.
func (c *Core) handleSpeech(now media.Instant, message *wire.Speech) {
	origin, isKnown := c.sender.FindEarliestInstant(now, message.Origin)
	if !isKnown {
		return
	}
	if receipt, isDue := c.player.HandleSpeech(now, origin, message, c.getSpeechOutput()); isDue {
		c.sender.SendUrgentMessage(receipt.Encode())
	}
}

func (c *Core) playSpeech(now media.Instant) { c.player.Poll(now, c.getSpeechOutput(), c.recordSpeech) }

func (c *Core) recordSpeech(startedAt media.Instant, record *media.SpeechRecord) {
	sample := Sample{Track: media.TrackSpeech, Keyframe: true, Captured: startedAt, Payload: record.Append(nil)}
	if !c.spool.HasRoomForSpeech() {
		c.CountDiscardedFrame(sample.Track)
	} else if _, err := c.Capture(c.now, sample); err != nil {
		c.CountDiscardedFrame(sample.Track)
	}
}

// GetSpeaker returns the dispatcher who is talking to the unit, or "".
func (c *Core) GetSpeaker(now media.Instant) string { return c.player.GetSpeaker(now) }
