package controller

import (
	"math"
	"time"

	"example.com/fieldcam/internal/bond"
	"example.com/fieldcam/internal/media"
)

const (
	minLimitKbps = bond.MinRateLimit / 1000
	// cutFactor is the part of a congested scope's throughput that remains as its budget. The rest drains the queue.
	// It falls by cutPerLevel for each unit of the level above 1, since heavy loss hides what the watched cameras need.
	cutFactor, cutPerLevel = 0.88, 0.04
	// After a cut, the budget returns to the capacity in returnTime. As in CUBIC, it then grows ever faster.
	returnTime                = 2 * time.Second
	linearGrowth, cubicGrowth = 0.08, 0.096
	// budgetGain is the part of the distance to that curve that the budget covers in an update.
	budgetGain = 0.4
	// These are the parts of the budget's deficit or surplus that feeds make up in an update. A feed returns
	// to its full rate only at a keyframe, so the second is lower.
	lowRateRiseGain, lowRateFallGain = 0.5, 0.1
	maxLowRateRise                   = 0.2
)

// budget keeps the traffic of a scope of any kind near its capacity, and divides it among the cameras.
type budget struct {
	congestedAt              media.Instant
	capacityKbps, budgetKbps float64
	limitKbps, urgentKbps    float64
	// lowRateShare is the part of the watched cameras that send only their low rate.
	lowRateShare float64
}

func (b *budget) cutBudget(throughputKbps, level float64) {
	b.budgetKbps = throughputKbps * max(cutFactor-cutPerLevel*(level-1), 0)
}

// raiseBudget takes a scope with no congestion, and reports whether it still needs limits.
func (b *budget) raiseBudget(now media.Instant, returnTime time.Duration, l *load) bool {
	if throughput := float64(l.TotalKbps); throughput > steadyFactor*max(b.capacityKbps, b.budgetKbps) {
		// Watched video alone has shown that the capacity is back.
		b.capacityKbps, b.lowRateShare = throughput, 0
	}
	if b.lowRateShare > 0 && float64(l.TotalKbps) < cutFactor*b.capacityKbps {
		// The budget does not outgrow the capacity while feeds are still returning to their full rate.
		b.congestedAt = max(b.congestedAt, now.Add(-returnTime))
	}
	progress := float64(now.Sub(b.congestedAt))/float64(returnTime) - 1
	targetKbps := b.capacityKbps * (1 + linearGrowth*progress + cubicGrowth*math.Pow(max(progress, 0), 3))
	b.budgetKbps += budgetGain * (targetKbps - b.budgetKbps)
	if surplusKbps := b.divideBudget(l); surplusKbps > 0 {
		b.shiftLowRateShare(-lowRateFallGain*surplusKbps, 0, l)
	}
	// The throughput alone may be low because of another scope's limits, and the backlog would then come all at once.
	return progress < 0.5 || b.lowRateShare > 0 || float64(max(l.TotalKbps, l.CaptureKbps)) > idleShare*b.budgetKbps
}

// postponeGrowth takes back the latest interval's part of the growth beyond the capacity, and as much again.
func (b *budget) postponeGrowth(now media.Instant) {
	b.congestedAt = max(b.congestedAt, min(b.congestedAt.Add(2*Interval), now.Add(-returnTime)))
}

// divideBudget sets the limits, and returns what the budget has beyond the watched video and the minimum shares.
func (b *budget) divideBudget(l *load) (surplusKbps float64) {
	limitedCount := float64(max(l.LimitedCount, 1))
	availableKbps := b.budgetKbps - float64(l.TotalKbps) + float64(l.LimitedKbps)
	if b.limitKbps = minLimitKbps; b.lowRateShare == 0 {
		b.limitKbps = max(availableKbps/limitedCount, minLimitKbps)
	}
	equalShare := (availableKbps + float64(l.UrgentKbps) + float64(l.ReducibleKbps)) / float64(max(l.CameraCount, 1))
	b.urgentKbps = max(equalShare, (availableKbps+float64(l.UrgentKbps))/float64(max(l.LimitedCount+l.UrgentCount, 1)), minLimitKbps)
	b.limitKbps = min(b.limitKbps, b.urgentKbps)
	return availableKbps - minLimitKbps*limitedCount
}

func (b *budget) shiftLowRateShare(kbps, maxRise float64, l *load) {
	b.lowRateShare = min(max(b.lowRateShare+min(kbps/float64(max(l.ReducibleKbps+l.ReducedKbps, 1)), maxRise), 0), 1)
}
