package shortage

import (
	"math"
	"time"

	"example.com/fieldcam/internal/cluster/mesh"
)

const (
	// rateTimeConstant smooths the rates that are computed from byte counts.
	rateTimeConstant = 500 * time.Millisecond
	// lossSampleCount is the number of intervals over which loss is counted, and recentLossSampleCount that for which it is recent.
	lossSampleCount       = 3
	recentLossSampleCount = 10
	// A dutyMeter averages over dutySampleCount samples. It is set from the share startDuty down to endDuty.
	dutySampleCount    = 50
	startDuty, endDuty = 0.3, 0.1
)

// rateMeter smooths the growth of a counter, in units per second.
type rateMeter struct {
	count int64
	rate  float64
}

func (m *rateMeter) observeCount(count int64, elapsed time.Duration) float64 {
	weight := 1 - math.Exp(-float64(elapsed)/float64(rateTimeConstant))
	m.rate += weight * (float64(count-m.count)/elapsed.Seconds() - m.rate)
	m.count = count
	return m.rate
}

// dutyMeter tells a condition that keeps returning from a brief one.
type dutyMeter struct {
	share float64
	isSet bool
}

func (m *dutyMeter) observeSample(isTrue bool) bool {
	if m.share -= m.share / dutySampleCount; isTrue {
		m.share += 1.0 / dutySampleCount
	}
	m.isSet = m.share >= startDuty || m.isSet && m.share > endDuty
	return m.isSet
}

// lossMeter finds the loss that the connections to all peers share.
type lossMeter struct {
	// history has the previous arguments of observeCounts, oldest first.
	history [lossSampleCount]map[mesh.NodeID]mesh.SegmentCounts
	// recentCount is the number of calls for which the last retransmission is still recent.
	recentCount int
}

// observeCounts returns the least share of retransmissions to any peer, and whether any is recent. New connections have none.
func (m *lossMeter) observeCounts(counts map[mesh.NodeID]mesh.SegmentCounts) (sharedLoss float64, hasRecentLoss bool) {
	earlier := m.history[0]
	copy(m.history[:], m.history[1:])
	m.history[lossSampleCount-1], m.recentCount = counts, m.recentCount-1
	sharedLoss = min(1, float64(len(counts)))
	for node, current := range counts {
		previous, exists := earlier[node]
		if !exists || current.Sent <= previous.Sent || current.Retransmitted <= previous.Retransmitted {
			sharedLoss = 0
			continue
		}
		sharedLoss = min(sharedLoss, float64(current.Retransmitted-previous.Retransmitted)/float64(current.Sent-previous.Sent))
		m.recentCount = recentLossSampleCount
	}
	return sharedLoss, m.recentCount > 0
}
