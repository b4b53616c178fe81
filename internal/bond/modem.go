package bond

import (
	"example.com/fieldcam/internal/bond/estimate"
	"example.com/fieldcam/internal/media"
)

// maxLoggedPackets bounds a Modem's log while one of its paths gets no acks.
const maxLoggedPackets = 2 * maxPacketsInFlight

// ModemConfig describes one network interface of a vehicle.
type ModemConfig struct {
	// IsUnmetered says that the interface's bytes cost nothing.
	IsUnmetered bool
	// MonthlyBudgetBytes, unless it is zero, replaces the budget of the upload policy.
	MonthlyBudgetBytes int64
}

// Modem is the one view of a network interface that the Senders of a vehicle share: the packets that
// all of them sent, its policer, and which of them are waiting. Calls on Senders that share a Modem
// must not be concurrent, and must use one clock.
//
// Each Sender times the shared packets with its own acks, so a slow node misleads only its own cameras.
type Modem struct {
	// Usage is counted by the callers of the Senders.
	Usage   MonthlyUsage
	config  ModemConfig
	paths   []*path
	log     estimate.PacketLog
	policer estimate.Policer
	// servedBytes is the highest path.servedBytes.
	servedBytes [classCount]int64
}

// IsUnmetered reports whether the bytes of m cost nothing.
func (m *Modem) IsUnmetered() bool { return m.config.IsUnmetered }

// GetMonthlyBudgetBytes returns ModemConfig.MonthlyBudgetBytes.
func (m *Modem) GetMonthlyBudgetBytes() int64 { return m.config.MonthlyBudgetBytes }

// NewModem returns a Modem that no Sender uses yet.
func NewModem(config ModemConfig) *Modem { return &Modem{config: config} }

// addPacket enters a packet of size link bytes into every path's model of the modem queue.
func (m *Modem) addPacket(now media.Instant, size int32) estimate.LogIndex {
	index := m.log.End()
	neededFrom := m.policer.NextIndex
	for _, p := range m.paths {
		p.busyUntil = max(now, p.busyUntil).Add(p.PredictServiceTime(int(size)))
		neededFrom = min(neededFrom, p.replayStart, p.sampledLogEnd)
	}
	m.log.DropBefore(max(neededFrom, index-maxLoggedPackets))
	m.log.Packets.Push(estimate.LoggedPacket{SentAt: now, Size: size})
	m.policer.TakeTokens(now, size)
	return index
}
