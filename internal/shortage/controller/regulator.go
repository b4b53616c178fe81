package controller

import (
	"math"
	"time"

	"example.com/fieldcam/internal/media"
)

const (
	// startIntervalCount consecutive congested intervals start the limits.
	startIntervalCount = 2
	// Delay counts toward them while it grows by 1/minGrowthDivisor in each, or feeds are late.
	minGrowthDivisor = 16
	// limitingThreshold is the level that counts as congestion once a shortage is known. Below 1, it ends a probe before
	// the queue overflows.
	limitingThreshold = 0.6
	// A level below drainingFactor times the previous one shows a queue that drains already. With no loss, so does a fall by drainingStep.
	drainingFactor, drainingStep = 0.85, 0.5
	// A congestion that no queue can explain for verdictTime is tolerated, up to steadyFactor times its level.
	// A scope is idle at under idleShare of its capacity.
	steadyFactor = 1.5
	verdictTime  = time.Second
	idleShare    = 0.6
	// drainTimeout ends the wait for a verdict in a scope whose throughput the limits do not lower.
	drainTimeout = 5 * time.Second
	// toleranceMemory is the time constant with which such a verdict is forgotten once its cause has gone.
	toleranceMemory = 30 * time.Second
	// Limits have little effect on under 1/minGovernedDivisor of the traffic.
	minGovernedDivisor = 4
	// catchUpFactor is the multiple of its rate that watched video needs to make up for the time before the limits.
	catchUpFactor = 1.5
	// lowRateDelay is how long the lowest limit may take to end a congestion, before feeds fall to the low rate.
	lowRateDelay  = 800 * time.Millisecond
	lateFeedDelay = 400 * time.Millisecond
)

// regulator detects a shortage in one scope, and then keeps the scope's traffic within a budget near its capacity.
type regulator struct {
	budget
	isLimiting bool
	level      float64
	tolerated  signal
	// delay is the shared delay of the previous interval with no limits.
	delay time.Duration
	// congestedCount is the number of consecutive congested intervals.
	congestedCount int
	steadyLevel    float64
	steadySince    media.Instant
	// isInCluster says that the shortage began with a lack of CPU, or with no sign of it up to the edges.
	isInCluster bool

	// busyTime is the time under limits in which the scope was not idle, and duration its value at the latest sign of a bottleneck.
	busyTime, duration time.Duration
	// deficitSince is when the limit last reached its minimum in a congested scope.
	deficitSince media.Instant
	// The limits end at once if the congestion does before mayBeBurstUntil.
	mayBeBurstUntil media.Instant
	// startDelay is the longest port delay at that start.
	startDelay time.Duration
}

// detectShortage takes a scope that has no limits, and reports whether it has been congested for long enough.
func (r *regulator) detectShortage(scope Scope, s *summary, own *evidence) bool {
	// Nodes measure at different times, which spreads the merged delays of a queue that grows fast.
	delays := own.UplinkDelays
	if len(delays) < minStartSampleCount {
		delays = s.UplinkDelays
	}
	current := s.computeStartSignal(minSampleCount, delays.computeSpread(scope))
	if scope.Kind == KindCarrier && (20*s.ShortCount < s.CameraCount || !s.hasQueue(minSampleCount)) {
		// Senders avoid a slow carrier by themselves, for as long as their other paths suffice. Its loss with no queue is radio loss.
		current = signal{}
	}
	if len(s.UplinkDelays) < minStartSampleCount {
		current[uplinkDelayIndex] = 0
	}
	if s.CameraCount < minStartSampleCount {
		current = signal{lossIndex: current[lossIndex]}
	}
	// The nodes' intervals overlap, so one brief event shows in two merged summaries, but in one of this node's own.
	isUnconfirmed := scope.Kind == KindEverything && own.PathCount > 0 && !own.isSuspect(scope, 1, r.tolerated)
	// Loss falls a little as senders back off, while the queue stays full. Until it is full it grows, unlike a longer route.
	delay := max(s.UplinkDelays.findSharedDelay(minSampleCount), s.FeedDelays.findSharedDelay(minSampleCount))
	isQueueing := max(current[lossIndex], current[shardWaitIndex]) > max(1, r.level/steadyFactor) || delay > r.delay+r.delay/minGrowthDivisor
	// The queue of a link between sites fills within one interval, and TCP hides its loss.
	isQueueing = isQueueing || current[spreadRiseIndex] > 1 || scope.Kind == KindSiteLink && current[uplinkDelayIndex] > 1
	// Nodes that lack CPU handle their queues in bursts, which look like a queue that drains.
	isQueueing = isQueueing || scope.Kind == KindEverything && s.ShardWaits.findMedian() >= MinShardWait
	r.delay = delay
	if isDraining := r.updateLevel(current); !isQueueing && (isDraining || !s.hasLateFeeds()) || isUnconfirmed || s.CameraCount < minSampleCount {
		r.congestedCount = 0
	}
	r.isInCluster = max(current[uplinkDelayIndex], current[lossIndex], current[spreadRiseIndex]) <= 1 || s.lacksCPU() || s.hasPortQueue() || scope.Kind == KindSiteLink
	if r.needsLimitsAtOnce(s) {
		r.congestedCount = startIntervalCount
		return true
	}
	// With little to limit, only the low rate can help. Senders choose that by themselves if their uplink is slow.
	canHelp := minGovernedDivisor*(s.LimitedKbps+s.UrgentKbps) >= s.TotalKbps || current[lossIndex] > 1 || r.isInCluster && s.hasLateFeeds()
	return canHelp && r.congestedCount >= startIntervalCount
}

func (e *evidence) hasLateFeeds() bool {
	return e.FeedDelays.findSharedDelay(minSampleCount) > lateFeedDelay
}

func (r *regulator) updateLevel(current signal) (isDraining bool) {
	for index, value := range current {
		r.tolerated[index] -= max(r.tolerated[index]-steadyFactor*max(value, 0), 0) * float64(Interval) / float64(toleranceMemory)
	}
	previous := r.level
	r.level = current.computeLevel(r.tolerated)
	if r.congestedCount++; r.level <= limitingThreshold || r.level <= 1 && !r.isLimiting {
		r.congestedCount = 0
	}
	return r.level < drainingFactor*previous || r.level < previous-drainingStep && current[lossIndex] <= 1
}

func (r *regulator) startLimits(now media.Instant, s *summary) {
	r.isLimiting, r.congestedAt, r.steadySince, r.deficitSince = true, now, now, now
	r.capacityKbps, r.busyTime, r.duration = float64(s.TotalKbps), 0, 0
	if r.needsLimitsAtOnce(s) {
		r.mayBeBurstUntil, r.startDelay = now.Add(burstDuration), s.findLongestPortDelay()
	}
	current := s.computeSignal(minSampleCount)
	r.level = current.computeLevel(r.tolerated)
	if r.cutBudget(r.capacityKbps, r.level); s.lacksCPU() || s.hasPortQueue() {
		// Watched video costs far more CPU and packets per byte, so the throughput does not tell what it leaves.
		r.budgetKbps = 0
	}
	if current[lossIndex] > 1 && s.hasQueue(minSampleCount) {
		// A queue that overflows is full, so the throughput is its capacity.
		r.shiftLowRateShare(catchUpFactor*float64(s.WatchedKbps)-cutFactor*r.capacityKbps, 1, &s.load)
	}
	r.divideBudget(&s.load)
}

// adjustLimits takes a scope that has limits.
func (r *regulator) adjustLimits(now media.Instant, s *summary) {
	current, throughput := s.computeSignal(minSampleCount), float64(s.TotalKbps)
	isDraining := r.updateLevel(current)
	if r.endLimitsOfBurst(now, s) {
		return
	}
	if r.updateDuration(s); r.congestedCount == 0 {
		r.isLimiting = r.raiseBudget(now, returnTime, &s.load)
		return
	}
	if r.congestedAt = now; r.congestedCount == 1 {
		// One slow interval, as when a host pauses, lowers the estimate only a little.
		r.capacityKbps = cutFactor * min(r.capacityKbps, r.budgetKbps)
	}
	if r.isInCluster {
		// Nodes handle their queues in bursts, whereas a link never exceeds its capacity.
		r.capacityKbps += budgetGain * (throughput - r.capacityKbps)
	} else {
		r.capacityKbps = max(r.capacityKbps, throughput)
	}
	if r.congestedCount == 1 || s.lacksCPU() || s.HasBacklog || r.mayHaveQueue(s, current) {
		r.steadyLevel, r.steadySince = r.level, now
	}
	// Socket buffers keep a link between sites full for seconds after the cameras have slowed down.
	if steadyTime := now.Sub(r.steadySince); steadyTime >= verdictTime && (s.Scope.Kind != KindSiteLink || steadyTime >= drainTimeout) {
		for index, value := range current {
			r.tolerated[index] = steadyFactor * value
		}
		// In a full scope, a policer looks like radio loss, so there the budget returns gradually.
		if !r.isFull(s) {
			*r = regulator{tolerated: r.tolerated}
		}
		return
	}
	if !isDraining {
		if r.cutBudget(throughput, r.level); s.hasPortQueue() {
			r.budgetKbps *= portCutFactor
		}
	}
	// The traffic of a congested scope comes in bursts, whose pauses must not raise the limit.
	previousKbps := r.limitKbps
	surplusKbps := r.divideBudget(&s.load)
	r.limitKbps = min(r.limitKbps, previousKbps)
	// Below the capacity the limits have had their effect, unless the bottleneck is not a link and feeds are late.
	isFull := r.isFull(s)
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

// updateDuration takes a congestion as a sign of a bottleneck if it has returned, or has outlasted the wait for a verdict.
func (r *regulator) updateDuration(s *summary) {
	if r.congestedCount > 0 || !r.isIdle(s) {
		r.busyTime += Interval
	}
	if r.congestedCount == 1 || r.congestedCount > int((drainTimeout+verdictTime)/Interval) {
		r.duration = r.busyTime
	}
}

func (r *regulator) isIdle(s *summary) bool { return float64(s.TotalKbps) < idleShare*r.capacityKbps }

func (r *regulator) isFull(s *summary) bool { return float64(s.TotalKbps) > cutFactor*r.capacityKbps }

// mayHaveQueue reports whether a queue can explain the level since steadySince. A queue grows, drains, overflows
// or keeps the throughput at the capacity. A longer route or radio loss does none of that.
func (r *regulator) mayHaveQueue(s *summary, current signal) bool {
	if r.isIdle(s) {
		return r.level > steadyFactor*r.steadyLevel+1 || steadyFactor*r.level+1 < r.steadyLevel
	}
	hasQueue := s.hasQueue(minSampleCount)
	isStanding := hasQueue && r.isFull(s) && r.congestedCount < int(drainTimeout/Interval)
	return math.Abs(r.level-r.steadyLevel) > 1 || isStanding || current[lossIndex] > 1 && (hasQueue || s.hasLateFeeds())
}
