package speech

import (
	"cmp"
	"slices"
	"time"

	"example.com/fieldcam/internal/media"
	"example.com/fieldcam/internal/wire"
)

const (
	// startDelay is the jitter buffer with which a talk starts. A packet that misses its time delays the rest of the talk.
	startDelay = 60 * time.Millisecond
	// maxConcealedPackets is the longest loss that is concealed. A longer one may be a word, so the talk waits for the resend.
	maxConcealedPackets = 2
	// maxWaitAge is the age at which a packet stops waiting for earlier ones or for the output.
	maxWaitAge = media.MaxSpeechAge - 150*time.Millisecond
	// maxScheduledAge leaves time for a late timer and for the output's queue.
	maxScheduledAge = media.MaxSpeechAge - 50*time.Millisecond
	// openingPollInterval applies while the output opens.
	openingPollInterval = 10 * time.Millisecond
	maxQueuedPackets    = 2 * int(media.MaxSpeechAge/media.MinSpeechPacketDuration)
)

type queuedPacket struct {
	media.SpeechPacket
	index     uint32
	arrivedAt media.Instant
}

// talk is the state of one press of a dispatcher's key.
type talk struct {
	id      media.TalkID
	speaker string
	// origin is a lower bound on when the offsets started. A packet is played at origin plus its offset plus delay.
	origin media.Instant
	delay  time.Duration

	// queue is ordered by index, from nextIndex on. endIndex follows the newest packet that is known to exist.
	queue               []queuedPacket
	nextIndex, endIndex uint32
	// endOffset is where the latest played packet ends.
	endOffset            time.Duration
	played               time.Duration
	hasStarted, hasEnded bool
	heardAt              media.Instant

	lastReceipt   wire.SpeechReceipt
	nextReceiptAt media.Instant
}

func (t *talk) hasFloor(now media.Instant) bool {
	return !t.hasEnded && t.heardAt != 0 && now.Sub(t.heardAt) < floorTimeout
}

// getState takes whether a later talk has had the floor, after which no missing packet is waited for.
func (t *talk) getState(isSuperseded bool) wire.SpeechState {
	if t.hasEnded && len(t.queue) == 0 && (isSuperseded || t.nextIndex >= t.endIndex) {
		return wire.SpeechFinished
	}
	return wire.SpeechPlaying
}

func (t *talk) addMessage(now media.Instant, message *wire.Speech) {
	t.speaker, t.heardAt = media.TruncateSpeaker(message.Speaker), now
	t.hasEnded, t.endIndex = t.hasEnded || message.IsLast, max(t.endIndex, message.FirstIndex+uint32(len(message.Packets)))
	for position, packet := range message.Packets {
		index := message.FirstIndex + uint32(position)
		slot, isQueued := slices.BinarySearchFunc(t.queue, index, func(p queuedPacket, index uint32) int { return cmp.Compare(p.index, index) })
		if !isQueued && index >= t.nextIndex && len(t.queue) < maxQueuedPackets && packet.Validate() == nil {
			t.queue = slices.Insert(t.queue, slot, queuedPacket{packet, index, now})
		}
	}
	oldestIndex := message.OldestIndex
	if len(t.queue) > 0 {
		oldestIndex = min(oldestIndex, t.queue[0].index)
	}
	t.nextIndex = max(t.nextIndex, oldestIndex)
}

// findMissingRange returns the range from the first packet that has not arrived to the last, which is empty if all have.
func (t *talk) findMissingRange() (start, end uint32) {
	start, end = t.nextIndex, t.endIndex
	for i := 0; i < len(t.queue) && t.queue[i].index == start; i++ {
		start++
	}
	for i := len(t.queue) - 1; i >= 0 && t.queue[i].index == end-1; i-- {
		end--
	}
	if start >= end {
		return 0, 0
	}
	return start, end
}

// takeReceiptTurn reports whether to send receipt: every receiptInterval, and at once with a new state or a new loss.
func (t *talk) takeReceiptTurn(now media.Instant, receipt wire.SpeechReceipt) bool {
	hasNewLoss := receipt.MissingEnd > t.lastReceipt.MissingEnd && receipt.MissingEnd-receipt.MissingStart > maxConcealedPackets
	if now < t.nextReceiptAt && receipt.State == t.lastReceipt.State && !hasNewLoss {
		return false
	}
	t.lastReceipt, t.nextReceiptAt = receipt, now.Add(receiptInterval)
	return true
}

// takePacket returns the next packet of a queue that is not empty, and when it is due. If that is after now, the packet stays in the
// queue. A packet without a duration has been discarded. No packet is due before earliest.
func (t *talk) takePacket(now, earliest media.Instant, isOutputOpening bool) (_ Packet, dueAt media.Instant) {
	head := t.queue[0]
	packet := Packet{Talk: t.id, Speaker: t.speaker, CapturedAt: t.origin.Add(head.Offset())}
	missingCount, waitUntil := head.index-t.nextIndex, packet.CapturedAt.Add(maxWaitAge)
	gap := head.Offset() - t.endOffset
	switch {
	case now < waitUntil && missingCount > maxConcealedPackets:
		return packet, waitUntil
	case now < waitUntil && isOutputOpening:
		t.delay = max(t.delay, now.Sub(packet.CapturedAt))
		return packet, now.Add(openingPollInterval)
	case t.hasStarted && missingCount > 0 && missingCount <= maxConcealedPackets && gap > 0 && gap <= media.MaxSpeechPacketDuration:
		if dueAt = packet.CapturedAt.Add(t.delay - gap); dueAt <= now {
			t.nextIndex, packet.Duration = head.index, gap
		}
		return packet, dueAt
	}
	transit := head.arrivedAt.Sub(packet.CapturedAt)
	if !t.hasStarted || transit > t.delay {
		t.delay = max(t.delay, transit+startDelay)
	}
	if missingCount > maxConcealedPackets {
		t.delay = max(t.delay, now.Sub(packet.CapturedAt))
	}
	t.delay = min(t.delay, maxScheduledAge)
	dueAt = max(packet.CapturedAt.Add(t.delay), earliest)
	if max(now, dueAt).Sub(packet.CapturedAt) >= media.MaxSpeechAge {
		t.queue, t.nextIndex = t.queue[1:], head.index+1
		return packet, now
	}
	if dueAt <= now {
		packet.Data, packet.Duration = head.Data, head.Duration()
		t.queue, t.nextIndex, t.endOffset, t.hasStarted = t.queue[1:], head.index+1, head.Offset()+packet.Duration, true
	}
	return packet, dueAt
}
