package whep

import (
	"time"

	"github.com/pion/rtcp"
)

const (
	// maxFractionLost, in 256ths, is the reported loss from which a player gets only keyframes.
	maxFractionLost = 64
	// lossWindow is the least time over which that is measured. A browser adds a report to each NACK, which covers only a few
	// packets and always has a loss.
	lossWindow = time.Second
	// maxReportWeight bounds the packets that one report can stand for, also if it is reordered.
	maxReportWeight = 1 << 15
)

// lossMeter averages a player's reports on one track over their packets. The zero value has had none.
type lossMeter struct {
	windowStart          time.Time
	lastSequence         uint32
	packetCount, lost256 int
	isCongested          bool
}

// addReport reports whether the latest complete window had a loss of maxFractionLost or more.
func (m *lossMeter) addReport(report rtcp.ReceptionReport, now time.Time) bool {
	weight := 1
	if m.windowStart.IsZero() {
		m.windowStart = now
	} else if advance := report.LastSequenceNumber - m.lastSequence; advance > 0 && advance < maxReportWeight {
		weight = int(advance)
	}
	m.lastSequence, m.packetCount, m.lost256 = report.LastSequenceNumber, m.packetCount+weight, m.lost256+weight*int(report.FractionLost)
	if now.Sub(m.windowStart) >= lossWindow {
		m.isCongested = m.lost256 >= maxFractionLost*m.packetCount
		m.windowStart, m.packetCount, m.lost256 = now, 0, 0
	}
	return m.isCongested
}
