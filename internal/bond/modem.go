package bond

import "example.com/fieldcam/internal/media"

// maxLoggedPackets bounds a Modem's log while one of its paths gets no acks.
const maxLoggedPackets = 2 * maxPacketsInFlight

// ModemConfig describes one network interface of a vehicle.
type ModemConfig struct {
	// IsUnmetered says that the interface's bytes cost nothing.
	IsUnmetered bool
}

// Modem is the one view of a network interface that the Senders of a vehicle share: the packets that
// all of them sent, its policer, and which of them are waiting. Calls on Senders that share a Modem
// must not be concurrent, and must use one clock.
//
// Each Sender times the shared packets with its own acks, so a slow node misleads only its own cameras.
type Modem struct {
	config  ModemConfig
	paths   []*path
	log     packetLog
	policer policer
	// servedBytes is the highest path.servedBytes.
	servedBytes [classCount]int64
}

// IsUnmetered reports whether the bytes of m cost nothing.
func (m *Modem) IsUnmetered() bool { return m.config.IsUnmetered }

// NewModem returns a Modem that no Sender uses yet.
func NewModem(config ModemConfig) *Modem { return &Modem{config: config} }

// addPacket enters a packet of size link bytes into every path's model of the modem queue.
func (m *Modem) addPacket(now media.Instant, size int32) logIndex {
	index := m.log.end()
	neededFrom := m.policer.nextIndex
	for _, p := range m.paths {
		p.busyUntil = max(now, p.busyUntil).Add(p.predictServiceTime(int(size)))
		neededFrom = min(neededFrom, p.replayStart)
	}
	m.log.dropBefore(max(neededFrom, index-maxLoggedPackets))
	m.log.packets.push(loggedPacket{sentAt: now, size: size})
	m.policer.takeTokens(now, size)
	return index
}

type packetFate uint8

const (
	fatePending packetFate = iota
	fateDelivered
	fateLost
	// fateIgnored marks a loss with a known cause, such as an outage.
	fateIgnored
)

type loggedPacket struct {
	sentAt media.Instant
	size   int32
	fate   packetFate
}

// logIndex counts the packets that were sent on a modem before a given one.
type logIndex int64

// packetLog holds a modem's recent packets in the order of their sending.
type packetLog struct {
	packets queue[loggedPacket]
	first   logIndex
	// resolvedUntil is when the newest delivered packet was sent.
	resolvedUntil media.Instant
}

func (l *packetLog) end() logIndex { return l.first + logIndex(l.packets.len()) }

// listRange returns the packets at [start, end) that are still in the log.
func (l *packetLog) listRange(start, end logIndex) []loggedPacket {
	return l.packets.items()[max(start-l.first, 0):max(end-l.first, 0)]
}

func (l *packetLog) dropBefore(index logIndex) {
	if index > l.first {
		l.packets.dropFirst(int(index - l.first))
		l.first = index
	}
}

func (l *packetLog) setFate(packet *sentPacket, fate packetFate) {
	if packet.logIndex >= l.first {
		l.packets.items()[packet.logIndex-l.first].fate = fate
	}
	if fate == fateDelivered {
		l.resolvedUntil = max(l.resolvedUntil, packet.sentAt)
	}
}
