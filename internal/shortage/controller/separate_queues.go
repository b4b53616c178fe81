package controller

import "time"

// A port with a queue for each sender, such as a tunnel or fq_codel, delays the paths unequally and no heartbeat. Weak radio links
// are unequal too, but among many paths the spread that they cause hardly changes. See journal/packet-rate.md.
const (
	// spreadRiseThreshold shows a shortage, and limits start at harmlessSpreadRise more.
	spreadRiseThreshold = 40 * time.Millisecond
	harmlessSpreadRise  = 20 * time.Millisecond
	// The rise is what exceeds usualSpreadFactor times the moving average over spreadMemory.
	usualSpreadFactor = 2
	spreadMemory      = 30 * time.Second
	// minSpreadSampleCount is the least number of a node's paths whose spread counts.
	minSpreadSampleCount = 96
)

// spreadMeter follows by how much the median uplink delay of a scope exceeds its shared delay, on one node.
type spreadMeter struct {
	usual       time.Duration
	sampleCount int
}

// addRise completes own with its sample of SpreadRises. The usual spread is that of the intervals with no limits.
func (m *spreadMeter) addRise(scope Scope, own *evidence, isLimiting bool) {
	if len(own.UplinkDelays) < minSpreadSampleCount || scope.Kind == KindCarrier || scope.Kind == KindSiteLink {
		return
	}
	spread := own.UplinkDelays.findMedian() - own.UplinkDelays.findSharedDelay(1)
	if !isLimiting {
		m.sampleCount = min(m.sampleCount+1, int(spreadMemory/Interval))
		m.usual += (spread - m.usual) / time.Duration(m.sampleCount)
	}
	own.SpreadRises.addDelay(spread - usualSpreadFactor*m.usual)
}
