package whip

import (
	"time"

	"github.com/pion/rtp"

	"example.com/fieldcam/internal/media"
)

const (
	// reorderCapacity is the span of sequence numbers that a reorderBuffer holds: 0.5 s at 20 Mbit/s.
	reorderCapacity = 1024
	// A missing packet is awaited for requestCount round trips, within these limits. Losing it costs the pictures up to
	// the next keyframe, and a longer wait would cost the LIVE mark.
	requestCount                 = 4
	minGapTimeout, maxGapTimeout = 200 * time.Millisecond, 700 * time.Millisecond
	// requestMargin is added to the round trip for the sender's pacing.
	requestMargin = 30 * time.Millisecond
)

// reorderBuffer restores the order of one track's packets, and decides which to request again. It does no I/O.
type reorderBuffer struct {
	// slots starts at the sequence number next. Its first slot is missing and its last is not, unless it is empty.
	slots      []reorderSlot
	next       uint16
	hasStarted bool
}

type reorderSlot struct {
	// packet is nil while it is missing.
	packet                   *rtp.Packet
	missingSince, requestDue media.Instant
}

// addPacket returns the packets that are now in order, and how many were given up to make room. It ignores a duplicate.
func (b *reorderBuffer) addPacket(now media.Instant, packet *rtp.Packet) (ordered []*rtp.Packet, lostCount int) {
	if !b.hasStarted {
		b.next, b.hasStarted = packet.SequenceNumber, true
	}
	index := int(int16(packet.SequenceNumber - b.next))
	if index < 0 && index >= -reorderCapacity {
		return nil, 0
	}
	if index < 0 || index >= reorderCapacity {
		ordered, _ = b.releasePackets(media.Never)
		b.next = packet.SequenceNumber + 1
		return append(ordered, packet), max(index-len(ordered), 1)
	}
	for len(b.slots) <= index {
		b.slots = append(b.slots, reorderSlot{missingSince: now, requestDue: now})
	}
	b.slots[index].packet = packet
	return b.releasePackets(b.slots[0].missingSince - 1)
}

// computeGapTimeout returns how long a packet that can be retransmitted is awaited.
func computeGapTimeout(roundTrip time.Duration) time.Duration {
	return min(max(requestCount*(roundTrip+requestMargin), minGapTimeout), maxGapTimeout)
}

// releasePackets gives up the packets that have been missing since expiry or earlier, and returns those that are then in order.
func (b *reorderBuffer) releasePackets(expiry media.Instant) (ordered []*rtp.Packet, lostCount int) {
	for ; len(b.slots) > 0 && (b.slots[0].packet != nil || b.slots[0].missingSince <= expiry); b.next++ {
		if packet := b.slots[0].packet; packet != nil {
			ordered = append(ordered, packet)
		} else {
			lostCount++
		}
		b.slots[0], b.slots = reorderSlot{}, b.slots[1:]
	}
	return ordered, lostCount
}

// takeRequests returns the missing sequence numbers that were not requested within the last round trip.
func (b *reorderBuffer) takeRequests(now media.Instant, roundTrip time.Duration) (sequenceNumbers []uint16) {
	for index := range b.slots {
		if slot := &b.slots[index]; slot.packet == nil && slot.requestDue <= now {
			slot.requestDue = now.Add(roundTrip + requestMargin)
			sequenceNumbers = append(sequenceNumbers, b.next+uint16(index))
		}
	}
	return sequenceNumbers
}

func (b *reorderBuffer) hasGap() bool { return len(b.slots) > 0 }
