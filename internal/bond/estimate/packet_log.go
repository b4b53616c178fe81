package estimate

import (
	"example.com/fieldcam/internal/bond/fifo"
	"example.com/fieldcam/internal/media"
)

// Packet is what the estimators know of a sent packet.
type Packet struct {
	SentAt   media.Instant
	LogIndex LogIndex
	// Size is in link bytes, and QueuedBytes is the predicted modem queue that the packet joined.
	Size, QueuedBytes int32
	IsProbe           bool
}

type packetOutcome uint8

// Outcomes of a packet.
const (
	outcomePending packetOutcome = iota
	OutcomeDelivered
	OutcomeLost
	// OutcomeIgnored marks a loss with a known cause, such as an outage.
	OutcomeIgnored
)

// LoggedPacket is an entry of a PacketLog.
type LoggedPacket struct {
	SentAt  media.Instant
	Size    int32
	outcome packetOutcome
}

// LogIndex counts the packets that were sent on a modem before a given one.
type LogIndex int64

// PacketLog holds a modem's recent packets in the order of their sending.
type PacketLog struct {
	Packets fifo.Queue[LoggedPacket]
	first   LogIndex
	// resolvedUntil is when the newest delivered packet was sent.
	resolvedUntil media.Instant
}

// End returns the index of the next packet.
func (l *PacketLog) End() LogIndex { return l.first + LogIndex(l.Packets.Len()) }

// ListRange returns the packets at [start, end) that are still in the log.
func (l *PacketLog) ListRange(start, end LogIndex) []LoggedPacket {
	return l.Packets.Items()[max(start-l.first, 0):max(end-l.first, 0)]
}

// DropBefore discards the packets before index.
func (l *PacketLog) DropBefore(index LogIndex) {
	if index > l.first {
		l.Packets.DropFirst(int(index - l.first))
		l.first = index
	}
}

// SetOutcome records the outcome of packet, if it is still in the log.
func (l *PacketLog) SetOutcome(packet *Packet, outcome packetOutcome) {
	if packet.LogIndex >= l.first {
		l.Packets.Items()[packet.LogIndex-l.first].outcome = outcome
	}
	if outcome == OutcomeDelivered {
		l.resolvedUntil = max(l.resolvedUntil, packet.SentAt)
	}
}
