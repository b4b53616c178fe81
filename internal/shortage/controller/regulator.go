package controller

import (
	"math"
	"time"

	"example.com/fieldcam/internal/media"
)

const (
	// startIntervalCount consecutive congested intervals start the limits.
	startIntervalCount = 2
	// cutFactor is the part of a congested scope's throughput that remains as its budget. The rest drains the queue.
	// It falls by cutPerLevel for each unit of the level above 1, since heavy loss hides what the watched cameras need.
	cutFactor, cutPerLevel = 0.88, 0.04
	// limitingThreshold is the level that counts as congestion once a shortage is known. Below 1, it ends a probe before
	// the queue overflows.
	limitingThreshold = 0.6
	// A level below drainingFactor times the previous one shows a queue that drains already. With no loss, so does a fall by drainingStep.
	drainingFactor, drainingStep = 0.85, 0.5
	// After a cut, the budget returns to the capacity in returnTime. As in CUBIC, it then grows ever faster.
	returnTime                = 2 * time.Second
	linearGrowth, cubicGrowth = 0.04, 0.012
	// budgetGain is the part of the distance to that curve that the budget covers in an Interval.
	budgetGain = 0.4
	// A full bottleneck's throughput is constant. A level that stays within steadyFactor for verdictTime, at under
	// idleShare of the capacity, is therefore no queue: it is a longer route, or radio loss.
	steadyFactor = 1.5
	verdictTime  = time.Second
	idleShare    = 0.6
	// Where limits cannot lower the throughput that far, the same holds for a congestion that they have not ended
	// within drainTimeout, unless a queue overflows or feeds are late.
	drainTimeout = 8 * time.Second
	// toleranceMemory is the time constant with which such a verdict is forgotten once its cause has gone.
	toleranceMemory = 30 * time.Second
	// minQueueLevel is the uplink delay, as a multiple of its threshold, that shows a queue behind a loss.
	minQueueLevel = 0.5
	// Limits have little effect on under 1/minGovernedDivisor of the traffic.
	minGovernedDivisor = 4
	// catchUpFactor is the multiple of its rate that watched video needs to make up for the time before the limits.
	catchUpFactor = 1.5
	// lowRateDelay is how long the lowest limit may take to end a congestion, before feeds fall to the low rate.
	lowRateDelay  = 800 * time.Millisecond
	lateFeedDelay = 400 * time.Millisecond
	// These are the parts of the budget's deficit or surplus that feeds make up in an Interval. A feed returns
	// to its full rate only at a keyframe, so the second is lower.
	lowRateRiseGain, lowRateFallGain = 0.5, 0.1
	maxLowRateRise                   = 0.2
)

// regulator detects a shortage in one scope, and then keeps the scope's traffic within a budget near its capacity.
type regulator struct {
	isLimiting bool
	startedAt  media.Instant
	level      float64
	tolerated  signal
	// congestedCount is the number of consecutive congested intervals, of which the last ended at congestedAt.
	congestedCount int
	congestedAt    media.Instant
	steadyLevel    float64
	steadySince    media.Instant
	// isInCluster says that the shortage began with no sign of it up to the edges.
	isInCluster bool

	capacityKbps, budgetKbps float64
	limitKbps, urgentKbps    float64
	// lowRateShare is the part of the watched cameras that send only their low rate.
	lowRateShare float64
	// deficitSince is when the limit last reached its minimum in a congested scope.
	deficitSince media.Instant
}

// detectShortage takes a scope that has no limits, and reports whether it has been congested for long enough.
func (r *regulator) detectShortage(scope Scope, s *summary, own *evidence) bool {
	current := s.computeSignal(minSampleCount)
	if scope.Kind == KindCarrier && (20*s.ShortCount < s.CameraCount || current[uplinkDelayIndex] < minQueueLevel) {
		// Senders avoid a slow carrier by themselves, for as long as their other paths suffice. Its loss with no queue is radio loss.
		current = signal{}
	}
	if s.CameraCount < minDelayCameraCount {
		current = signal{lossIndex: current[lossIndex]}
	}
	// The nodes' intervals overlap, so one brief event shows in two merged summaries, but in one of this node's own.
	isUnconfirmed := scope.Kind == KindEverything && own.PathCount > 0 && !own.isSuspect(r.tolerated)
	if isDraining := r.updateLevel(current); isDraining || isUnconfirmed || s.CameraCount < minSampleCount {
		r.congestedCount = 0
	}
	r.isInCluster = max(current[uplinkDelayIndex], current[lossIndex]) <= 1
	// With little to limit, only the low rate can help. Senders choose that by themselves if their uplink is slow.
	canHelp := minGovernedDivisor*(s.LimitedKbps+s.UrgentKbps) >= s.TotalKbps || current[lossIndex] > 1 || r.isInCluster && s.hasLateFeeds()
	return canHelp && r.congestedCount >= startIntervalCount
}

func (e *evidence) hasLateFeeds() bool {
	return e.FeedDelays.findSharedDelay(minSampleCount) > lateFeedDelay
}

func (r *regulator) updateLevel(current signal) (isDraining bool) {
	for index, value := range current {
		r.tolerated[index] -= max(r.tolerated[index]-steadyFactor*value, 0) * float64(Interval) / float64(toleranceMemory)
	}
	previous := r.level
	r.level = current.computeLevel(r.tolerated)
	if r.congestedCount++; r.level <= limitingThreshold || r.level <= 1 && !r.isLimiting {
		r.congestedCount = 0
	}
	return r.level < drainingFactor*previous || r.level < previous-drainingStep && current[lossIndex] <= 1
}

func (r *regulator) startLimits(now media.Instant, s *summary) {
	r.isLimiting, r.startedAt, r.congestedAt, r.steadySince, r.deficitSince = true, now, now, now, now
	r.capacityKbps = float64(s.TotalKbps)
	r.cutBudget(r.capacityKbps)
	if s.computeSignal(minSampleCount).showsOverflow() {
		// A queue that overflows is full, so the throughput is its capacity.
		r.shiftLowRateShare(catchUpFactor*float64(s.WatchedKbps)-cutFactor*r.capacityKbps, 1, &s.load)
	}
	r.divideBudget(&s.load)
}

// adjustLimits takes a scope that has limits.
func (r *regulator) adjustLimits(now media.Instant, s *summary) {
	current, throughput := s.computeSignal(minSampleCount), float64(s.TotalKbps)
	isDraining := r.updateLevel(current)
	if r.congestedCount == 0 {
		r.raiseBudget(now, &s.load)
		return
	}
	if r.congestedAt = now; r.congestedCount == 1 {
		// One slow interval, as when a host pauses, lowers the estimate only a little.
		r.capacityKbps = cutFactor * min(r.capacityKbps, r.budgetKbps)
	}
	r.capacityKbps = max(r.capacityKbps, throughput)
	isIdle := throughput < idleShare*r.capacityKbps
	if r.congestedCount == 1 || !isIdle || r.level > steadyFactor*r.steadyLevel || steadyFactor*r.level < r.steadyLevel {
		r.steadyLevel, r.steadySince = r.level, now
	}
	hasTimedOut := r.congestedCount >= int(drainTimeout/Interval) && !current.showsOverflow() && !s.hasLateFeeds()
	if hasTimedOut || now.Sub(r.steadySince) >= verdictTime {
		for index, value := range current {
			r.tolerated[index] = steadyFactor * value
		}
		*r = regulator{tolerated: r.tolerated}
		return
	}
	if !isDraining {
		r.cutBudget(throughput)
	}
	surplusKbps := r.divideBudget(&s.load)
	// Below the capacity the limits have had their effect, unless the bottleneck is not a link and feeds are late.
	isFull := throughput > cutFactor*r.capacityKbps
	isShort := isFull && (current[lossIndex] > 1 || r.lowRateShare > 0) || s.hasLateFeeds() && (isFull || r.isInCluster)
	if surplusKbps >= 0 || r.congestedCount == 1 {
		r.deficitSince = now
	}
	// Urgent backlogs outrank picture quality, so a cut of their share must not end the congestion in place of the low rate.
	isLowRateDue := now.Sub(r.deficitSince) >= lowRateDelay || r.lowRateShare > 0 || s.UrgentCount > s.LimitedCount
	if surplusKbps < 0 && isShort && !isDraining && isLowRateDue {
		r.shiftLowRateShare(-lowRateRiseGain*surplusKbps, maxLowRateRise, &s.load)
	}
}

func (r *regulator) cutBudget(throughputKbps float64) {
	r.budgetKbps = throughputKbps * max(cutFactor-cutPerLevel*(r.level-1), 0)
}

func (r *regulator) raiseBudget(now media.Instant, l *load) {
	if throughput := float64(l.TotalKbps); throughput > steadyFactor*max(r.capacityKbps, r.budgetKbps) {
		// Watched video alone has shown that the capacity is back.
		r.capacityKbps, r.lowRateShare = throughput, 0
	}
	if r.lowRateShare > 0 && float64(l.TotalKbps) < cutFactor*r.capacityKbps {
		// The budget does not outgrow the capacity while feeds are still returning to their full rate.
		r.congestedAt = max(r.congestedAt, now.Add(-returnTime))
	}
	seconds := (now.Sub(r.congestedAt) - returnTime).Seconds()
	targetKbps := r.capacityKbps * (1 + linearGrowth*seconds + cubicGrowth*math.Pow(max(seconds, 0), 3))
	r.budgetKbps += budgetGain * (targetKbps - r.budgetKbps)
	if surplusKbps := r.divideBudget(l); surplusKbps > 0 {
		r.shiftLowRateShare(-lowRateFallGain*surplusKbps, 0, l)
	}
	r.isLimiting = seconds < 1 || r.lowRateShare > 0 || float64(l.TotalKbps) > idleShare*r.budgetKbps
}

// divideBudget sets the limits, and returns what the budget has beyond the watched video and the minimum shares.
func (r *regulator) divideBudget(l *load) (surplusKbps float64) {
	limitedCount := float64(max(l.LimitedCount, 1))
	availableKbps := r.budgetKbps - float64(l.TotalKbps) + float64(l.LimitedKbps)
	if r.limitKbps = minLimitKbps; r.lowRateShare == 0 {
		r.limitKbps = max(availableKbps/limitedCount, minLimitKbps)
	}
	equalShare := (availableKbps + float64(l.UrgentKbps) + float64(l.ReducibleKbps)) / float64(max(l.CameraCount, 1))
	r.urgentKbps = max(equalShare, (availableKbps+float64(l.UrgentKbps))/float64(max(l.LimitedCount+l.UrgentCount, 1)), minLimitKbps)
	r.limitKbps = min(r.limitKbps, r.urgentKbps)
	return availableKbps - minLimitKbps*limitedCount
}

func (r *regulator) shiftLowRateShare(kbps, maxRise float64, l *load) {
	r.lowRateShare = min(max(r.lowRateShare+min(kbps/float64(max(l.ReducibleKbps+l.ReducedKbps, 1)), maxRise), 0), 1)
}
