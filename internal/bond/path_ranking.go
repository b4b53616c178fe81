package bond

import (
	"time"

	"example.com/fieldcam/internal/bond/codec"
	"example.com/fieldcam/internal/media"
)

const (
	// maxLiveDelay is the worst-case delay above which a path cannot be trusted with live frames.
	maxLiveDelay = codec.LiveDeadline * 4 / 5
	// A path is negligible below 1/negligibleRateDivisor of the fastest path's goodput.
	negligibleRateDivisor = 4
	// lowBandwidthThreshold is the rate, in bytes per second, below which one lost packet takes long to detect.
	lowBandwidthThreshold = 20_000
	// maxBackfillLoss is the loss ratio above which backfill wastes too many bytes.
	maxBackfillLoss = 0.3
	// meteredBackfillDelay is how long the unmetered paths must fall short before backfill uses metered ones.
	meteredBackfillDelay = time.Second
)

// isIneligibleForLive reports whether p would put more frames at risk than it adds capacity for.
func (s *Sender) isIneligibleForLive(p *path) bool {
	if p.worstDelay <= maxLiveDelay/2 && p.MeanRate >= lowBandwidthThreshold {
		return false
	}
	fastest := s.findFastestPath()
	return p.worstDelay > max(maxLiveDelay, 2*fastest.worstDelay) || p.modemGoodput < fastest.modemGoodput/negligibleRateDivisor
}

func (s *Sender) isIneligibleForBackfill(now media.Instant, p *path) bool {
	return !p.modem.config.IsUnmetered && now < s.meteredBackfillAt && !s.deferral.hasRequestedBacklog || s.getCost(p) > s.findBulkCostLimit() ||
		p.HasCrossTraffic && !s.isBacklogUrgent && s.findOldestLiveCapture() < now.Add(-s.tuning.BackfillLiveAge-p.predictionError*2)
}

// updateCostPenalties leaves to the more expensive paths only what the cheapest ones cannot carry: live data that would
// wait longer than Tuning.MeteredPenalty, and a backlog that would not shrink at half the live rate.
func (s *Sender) updateCostPenalties(now media.Instant) {
	unmeteredGoodput, liveRate, lowestCost := 0.0, 0.0, costExhausted
	for _, p := range s.paths {
		if p.isStalled || s.isTooLossy(p) {
			continue
		}
		if lowestCost = min(lowestCost, s.getCost(p)); p.modem.config.IsUnmetered {
			unmeteredGoodput += p.modemGoodput
			liveRate = p.modem.sumLiveDemand(now)
		}
	}
	if unmeteredGoodput-liveRate >= max(liveRate/2, lowBandwidthThreshold) {
		s.meteredBackfillAt = now.Add(meteredBackfillDelay)
	}
	for _, p := range s.paths {
		if p.costPenalty = 0; s.getCost(p) > lowestCost {
			p.costPenalty = s.tuning.MeteredPenalty
		}
	}
}

func (s *Sender) isTooLossy(p *path) bool {
	return p.lossRatio > maxBackfillLoss && p.lossRatio > 2*s.findFastestPath().lossRatio
}

// findFastestPath returns the usable path with the lowest delay, or nil.
func (s *Sender) findFastestPath() *path {
	var fastest *path
	for _, p := range s.paths {
		if !p.isStalled && (fastest == nil || p.worstDelay < fastest.worstDelay) {
			fastest = p
		}
	}
	return fastest
}
