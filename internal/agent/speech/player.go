// Package speech is the agent's end of talk-back. Player decides which talk has the floor, puts its packets in order, and
// releases each at its time, or discards it at media.MaxSpeechAge. Decoder converts those packets to PCM.
//
// Player is a state machine for one goroutine: it does no I/O and reads no clock. The package imports media and wire.
package speech

import (
	"slices"
	"time"

	"example.com/fieldcam/internal/media"
	"example.com/fieldcam/internal/wire"
)

const (
	// floorTimeout is the silence after which a talk that has not ended loses the floor.
	floorTimeout = media.MaxSpeechAge
	// handOverTimeout replaces floorTimeout for a talk of the same speaker, whose node has probably failed.
	handOverTimeout = 250 * time.Millisecond
	// maxTalks limits the talks that are remembered, so that a delayed copy of a packet is not played again.
	maxTalks        = 16
	receiptInterval = 100 * time.Millisecond
	recordDuration  = media.MaxSpeechRecordDuration - media.MaxSpeechPacketDuration
)

// Packet is a part of a talk that is due now.
type Packet struct {
	Talk    media.TalkID
	Speaker string
	// Data is an Opus packet, or nil for a short loss, which a decoder should conceal.
	Data     []byte
	Duration time.Duration
	// CapturedAt is a lower bound. An output discards the packet media.MaxSpeechAge after it.
	CapturedAt media.Instant
}

// Output is where an agent plays speech. Its methods do not block.
type Output interface {
	// Prepare precedes a talk and is repeated during it. It returns an error if nothing can play speech, and isOpening while
	// something soon may.
	Prepare() (isOpening bool, err error)
	// FindOtherSpeaker returns the result of GetSpeaker of any other Player that shares the output, or "".
	FindOtherSpeaker(now media.Instant) string
	// Play reports whether anything has taken packet.
	Play(packet Packet) bool
}

// Player holds the recent talks. The zero value has none.
type Player struct {
	// talks is ordered by when each got the floor. Only the last takes further packets.
	talks []*talk
	// playingUntil is the end of the latest packet.
	playingUntil media.Instant
	deadline     media.Instant
	hasWork      bool

	record          media.SpeechRecord
	recordStartedAt media.Instant
}

// HandleSpeech takes a message whose origin is the given instant, and returns the answer if one is due. Call Poll after it.
func (p *Player) HandleSpeech(now, origin media.Instant, message *wire.Speech, output Output) (receipt wire.SpeechReceipt, isDue bool) {
	t := p.findOrAddTalk(message.Talk, origin)
	t.origin, receipt.Talk = max(t.origin, origin), t.id
	holder := p.talks[len(p.talks)-1]
	otherSpeaker := output.FindOtherSpeaker(now)
	_, outputError := output.Prepare()
	switch {
	case now.Sub(t.origin) > time.Duration(message.SentMs)*time.Millisecond+media.MaxSpeechAge:
		receipt.State = wire.SpeechLate
	case holder != t && t.hasEnded:
		receipt.State = t.getState(true)
	case holder != t && holder.hasFloor(now) && (holder.speaker != message.Speaker || now.Sub(holder.heardAt) < handOverTimeout):
		receipt.State, receipt.Detail = wire.SpeechBusy, holder.speaker
	case otherSpeaker != "" && !t.hasEnded:
		receipt.State, receipt.Detail = wire.SpeechBusy, otherSpeaker
	case outputError != nil:
		receipt.State, receipt.Detail = wire.SpeechNoOutput, outputError.Error()
	default:
		p.talks = append(slices.DeleteFunc(p.talks, func(other *talk) bool { return other == t }), t)
		t.addMessage(now, message)
		receipt.State, p.hasWork = t.getState(false), true
		receipt.MissingStart, receipt.MissingEnd = t.findMissingRange()
	}
	receipt.PlayedMs = uint32(t.played.Milliseconds())
	return receipt, t.takeReceiptTurn(now, receipt)
}

// findOrAddTalk adds a talk at the start of the list, where it does not have the floor.
func (p *Player) findOrAddTalk(id media.TalkID, origin media.Instant) *talk {
	if index := slices.IndexFunc(p.talks, func(t *talk) bool { return t.id == id }); index >= 0 {
		return p.talks[index]
	}
	if len(p.talks) == maxTalks {
		p.talks = p.talks[1:]
	}
	p.talks = slices.Insert(p.talks, 0, &talk{id: id, origin: origin})
	return p.talks[0]
}

// Poll plays the packets that are due, and passes each complete record of them to save. record is valid during that call.
func (p *Player) Poll(now media.Instant, output Output, save func(startedAt media.Instant, record *media.SpeechRecord)) {
	if !p.hasWork {
		return
	}
	p.deadline = media.Never
	for _, t := range p.talks {
		for p.deadline == media.Never && len(t.queue) > 0 {
			isOpening := false
			if !t.hasStarted {
				isOpening, _ = output.Prepare() // HandleSpeech reports the error.
			}
			packet, dueAt := t.takePacket(now, p.playingUntil, isOpening)
			if dueAt > now {
				p.deadline = dueAt
			} else if packet.Duration > 0 {
				p.playingUntil = dueAt.Add(packet.Duration)
				p.playPacket(now, t, packet, output, save)
			}
		}
	}
	if len(p.record.Packets) > 0 {
		if now.Sub(p.recordStartedAt) >= recordDuration {
			p.FlushRecord(save)
		} else {
			p.deadline = min(p.deadline, p.recordStartedAt.Add(recordDuration))
		}
	}
	p.hasWork = p.deadline != media.Never
}

func (p *Player) playPacket(now media.Instant, t *talk, packet Packet, output Output, save func(media.Instant, *media.SpeechRecord)) {
	if !output.Play(packet) || packet.Data == nil {
		return
	}
	t.played += packet.Duration
	if p.record.Talk != t.id || now.Sub(p.recordStartedAt) >= recordDuration {
		p.FlushRecord(save)
	}
	if len(p.record.Packets) == 0 {
		p.record.Talk, p.record.Speaker, p.recordStartedAt = t.id, t.speaker, now
	}
	p.record.Packets = append(p.record.Packets, media.SpeechPacket{OffsetMs: uint32(now.Sub(p.recordStartedAt).Milliseconds()), Data: packet.Data})
}

// FlushRecord passes the played packets that Poll has not saved yet to save.
func (p *Player) FlushRecord(save func(startedAt media.Instant, record *media.SpeechRecord)) {
	if len(p.record.Packets) > 0 {
		save(p.recordStartedAt, &p.record)
		p.record.Packets = nil
	}
}

// Deadline returns when Poll next has work, or media.Never.
func (p *Player) Deadline() media.Instant {
	if !p.hasWork {
		return media.Never
	}
	return p.deadline
}

// GetSpeaker returns who has the floor or is still being played, or "".
func (p *Player) GetSpeaker(now media.Instant) string {
	for _, t := range p.talks {
		if len(t.queue) > 0 || t == p.talks[len(p.talks)-1] && t.hasFloor(now) {
			return t.speaker
		}
	}
	return ""
}
