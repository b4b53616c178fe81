package talk

import (
	"fmt"
	"slices"
	"time"

	"example.com/fieldcam/client"
	"example.com/fieldcam/internal/media"
	"example.com/fieldcam/internal/wire"
)

const (
	// maxSendAge is the age from which a packet is not sent, because it could hardly be played within media.MaxSpeechAge.
	maxSendAge = media.MaxSpeechAge - 300*time.Millisecond
	// probeInterval is the longest time between two messages.
	probeInterval = 50 * time.Millisecond
	// minResendInterval keeps receipts that cross a resend from causing another.
	minResendInterval = 80 * time.Millisecond
	// maxResendSize lets a message with several packets pass the smallest supported MTU.
	maxResendSize = 300
	// receiptTimeout is how long a state holds without a further receipt.
	receiptTimeout = 600 * time.Millisecond
	// offlineTimeout is how long after a receipt of the agent an owner without a session may be a successor that is about to have one.
	offlineTimeout = 3 * time.Second
	// InputTimeout ends the talk of a client that sends nothing, which would keep the floor.
	InputTimeout = 3 * time.Second
	// drainTimeout is how long after its end a talk waits for the last receipt.
	drainTimeout = media.MaxSpeechAge + receiptTimeout
	// handOverTimeout is how long a talk waits for the floor that an earlier talk of the same speaker has, as on a node that has died.
	handOverTimeout = media.MaxSpeechAge
	// maxLead is how far the speech may run ahead of the clock. maxBytesPerSecond is 160 kbit/s.
	maxLead           = 500 * time.Millisecond
	maxBytesPerSecond = 20_000
)

// Transmission is the sending end of one talk. It is a state machine: after each call, and at least every probeInterval, call Poll.
type Transmission struct {
	id      media.TalkID
	speaker string
	// origin precedes startedAt by media.MaxSpeechAge, so that speech from before the start has a positive offset.
	startedAt, origin media.Instant

	// packets holds those that are younger than maxSendAge, from oldestIndex on. Those from unsentIndex on have not been sent.
	packets                  []sentPacket
	oldestIndex, unsentIndex uint32
	nextProbeAt              media.Instant
	outgoing                 []wire.Speech

	spoken      time.Duration
	spokenBytes int
	lastInputAt media.Instant
	// lateUntil is set by a packet that arrives too late to be sent.
	lateUntil media.Instant
	// endedAt is media.Never until End.
	endedAt   media.Instant
	endDetail string

	receipt   wire.SpeechReceipt
	receiptAt media.Instant
	// playedAt is when playedMs last rose.
	playedMs   uint32
	playedAt   media.Instant
	hasRefusal bool
}

type sentPacket struct {
	media.SpeechPacket
	nextResendAt media.Instant
}

// NewTransmission starts a talk. now must not be later than the instant from which the client counts its capture times.
func NewTransmission(now media.Instant, id media.TalkID, speaker string) *Transmission {
	return &Transmission{
		id: id, speaker: media.TruncateSpeaker(speaker), startedAt: now, origin: now.Add(-media.MaxSpeechAge),
		nextProbeAt: now, lastInputAt: now, lateUntil: now, endedAt: media.Never, receiptAt: now, playedAt: now,
	}
}

// AddPacket takes an Opus packet whose first sample was captured at captureOffset from the start, and keeps data.
func (t *Transmission) AddPacket(now media.Instant, captureOffset time.Duration, data []byte) error {
	packet := media.SpeechPacket{Data: data}
	if err := packet.Validate(); err != nil || t.endedAt != media.Never {
		return err
	}
	t.spoken, t.spokenBytes, t.lastInputAt = t.spoken+packet.Duration(), t.spokenBytes+len(data), now
	elapsed := now.Sub(t.origin)
	switch {
	case t.spoken > elapsed+maxLead || captureOffset > now.Sub(t.startedAt)+maxLead:
		return fmt.Errorf("the speech is more than %v ahead of the clock", maxLead)
	case float64(t.spokenBytes) > elapsed.Seconds()*maxBytesPerSecond:
		return fmt.Errorf("the speech exceeds %d kbit/s", maxBytesPerSecond*8/1000)
	}
	offset := min(captureOffset+media.MaxSpeechAge, elapsed)
	if elapsed-offset >= maxSendAge {
		t.lateUntil = now.Add(receiptTimeout)
		return nil
	}
	packet.OffsetMs = uint32(offset.Milliseconds())
	t.packets = append(t.packets, sentPacket{packet, now})
	return nil
}

// End says that no packet follows. detail is empty if the speaker has released the key.
func (t *Transmission) End(now media.Instant, detail string) {
	if t.endedAt == media.Never {
		t.endedAt, t.endDetail, t.nextProbeAt = now, detail, now
	}
}

// HandleReceipt takes an answer of the agent or its owner.
func (t *Transmission) HandleReceipt(now media.Instant, receipt wire.SpeechReceipt) {
	if playedMs := min(receipt.PlayedMs, uint32(t.spoken.Milliseconds())); playedMs > t.playedMs {
		t.playedMs, t.playedAt = playedMs, now
	}
	switch {
	case t.hasRefusal || t.receipt.State == wire.SpeechFinished:
		return
	case receipt.State == wire.SpeechBusy && receipt.Detail == t.speaker && now.Sub(t.startedAt) < handOverTimeout:
		t.receiptAt = now
		return
	case receipt.State == wire.SpeechOffline && t.receipt.State == wire.SpeechPlaying && now.Sub(t.receiptAt) < offlineTimeout:
		return
	case receipt.State == wire.SpeechFinished && t.endedAt == media.Never:
		return
	}
	t.receipt, t.receiptAt = receipt, now
	_, t.hasRefusal = refusalStates[receipt.State]
	t.discardOldPackets(now)
	t.sendPackets(now, receipt.MissingStart, min(receipt.MissingEnd, t.unsentIndex))
}

// Poll returns the messages to send, which are valid until the next call of any method.
func (t *Transmission) Poll(now media.Instant) []wire.Speech {
	switch {
	case now.Sub(t.startedAt) >= media.MaxTalkDuration:
		t.End(now, fmt.Sprintf("a talk lasts at most %.0f s", media.MaxTalkDuration.Seconds()))
	case now.Sub(t.lastInputAt) >= InputTimeout:
		t.End(now, fmt.Sprintf("no speech has arrived at the node for %v", InputTimeout))
	}
	t.discardOldPackets(now)
	endIndex := t.oldestIndex + uint32(len(t.packets))
	t.sendPackets(now, t.unsentIndex, endIndex)
	if t.unsentIndex = endIndex; now >= t.nextProbeAt {
		t.addMessage(now, endIndex)
	}
	outgoing := t.outgoing
	t.outgoing = t.outgoing[:0]
	return outgoing
}

func (t *Transmission) discardOldPackets(now media.Instant) {
	count := slices.IndexFunc(t.packets, func(p sentPacket) bool { return now.Sub(t.origin)-p.Offset() < maxSendAge })
	if count < 0 {
		count = len(t.packets)
	}
	t.packets, t.oldestIndex = t.packets[count:], t.oldestIndex+uint32(count)
}

func (t *Transmission) sendPackets(now media.Instant, start, end uint32) {
	var message *wire.Speech
	size := 0
	for index := max(start, t.oldestIndex); index < end; index++ {
		packet := &t.packets[index-t.oldestIndex]
		if now < packet.nextResendAt {
			message = nil
			continue
		}
		if size += len(packet.Data); message == nil || size > maxResendSize {
			message, size = t.addMessage(now, index), len(packet.Data)
		}
		if message.Packets = append(message.Packets, packet.SpeechPacket); index < t.unsentIndex {
			packet.nextResendAt = now.Add(minResendInterval)
		}
	}
}

// addMessage returns a message that is valid until the next call. Only one without packets is marked as the last.
func (t *Transmission) addMessage(now media.Instant, firstIndex uint32) *wire.Speech {
	isLast := t.endedAt != media.Never && firstIndex == t.oldestIndex+uint32(len(t.packets))
	if t.endedAt == media.Never || isLast {
		t.nextProbeAt = now.Add(probeInterval)
	}
	t.outgoing = append(t.outgoing, wire.Speech{
		Talk: t.id, Speaker: t.speaker, Origin: time.Duration(t.origin), SentMs: uint32(now.Sub(t.origin).Milliseconds()),
		OldestIndex: t.oldestIndex, FirstIndex: firstIndex, IsLast: isLast,
	})
	return &t.outgoing[len(t.outgoing)-1]
}

// refusalStates are the receipts that end a talk.
var refusalStates = map[wire.SpeechState]client.TalkState{
	wire.SpeechBusy:        client.TalkBusy,
	wire.SpeechNoOutput:    client.TalkNoOutput,
	wire.SpeechUnsupported: client.TalkUnsupported,
	wire.SpeechUnapproved:  client.TalkUnapproved,
	wire.SpeechRevoked:     client.TalkRevoked,
}

// GetStatus returns what the speaker is told.
func (t *Transmission) GetStatus(now media.Instant) client.TalkStatus {
	status := client.TalkStatus{Talk: t.id.String(), SpokenMs: t.spoken.Milliseconds(), PlayedMs: int64(t.playedMs)}
	switch state := t.receipt.State; {
	case t.hasRefusal:
		status.State, status.Detail, status.IsFinal = refusalStates[state], t.receipt.Detail, true
	case state == wire.SpeechFinished || t.endedAt != media.Never && now.Sub(t.endedAt) >= drainTimeout:
		status.State, status.Detail, status.IsFinal = client.TalkEnded, t.endDetail, true
	case now.Sub(t.receiptAt) >= receiptTimeout:
		status.State = client.TalkNotReceiving
	case state == wire.SpeechOffline:
		status.State = client.TalkOffline
	case state == wire.SpeechLate || now < t.lateUntil:
		status.State = client.TalkLate
	case t.playedMs == 0 && now.Sub(t.startedAt) < drainTimeout:
		status.State = client.TalkConnecting
	case now.Sub(t.playedAt) >= receiptTimeout:
		status.State = client.TalkNotReceiving
	default:
		status.State = client.TalkReceiving
	}
	status.Summarize()
	return status
}
