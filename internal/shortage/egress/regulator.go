// Package egress finds out when viewers fill a node's outgoing bandwidth, and how much of it they may use.
//
// Regulator is a state machine: it does no I/O, takes the time as a parameter and is not safe for concurrent use. It needs
// only its own node's measurements. The package imports media. docs/crowds.md describes the mechanism.
package egress

import (
	"math"
	"slices"
	"time"

	"example.com/fieldcam/internal/media"
)

// Interval is the time between two calls of Regulator.Update that have delays.
const Interval = 50 * time.Millisecond

const (
	// cutInterval lets one cut show in the viewers' acks before the next. Each leaves at most cutRatio of a known capacity.
	cutInterval = 400 * time.Millisecond
	cutRatio    = 0.87
	// maxCutCount limits the cuts of one congestion while the port carries the load, as when a download keeps its queue full.
	maxCutCount = 3
	// paceRatio of the capacity is used at most, and viewers get at least minViewerShare of that.
	paceRatio      = 0.85
	minViewerShare = 0.5
	// fullRateRatio and lowRateRatio are the parts of the pace that the mean rates may fill. The rest absorbs keyframes and joins.
	fullRateRatio = 0.8
	lowRateRatio  = 0.95
	// A limit is confirmed by a congestion that lasts for confirmationDuration, which outlasts a stall and lets the limits on cameras
	// act. Until then, and again once the low rates fit with room to spare, it takes no frame from a viewer and refuses none.
	confirmationDuration = 1200 * time.Millisecond
	// minLimitDuration keeps a limit that only smooths the keyframes of a crowd.
	minLimitDuration = 10 * time.Second
	// The capacity doubles in growthPeriod without a queue, or in urgentGrowthPeriod while the low rates do not fit. Any sign of a queue
	// suspends that for growthPause, which exceeds a usual GOP.
	growthPeriod       = 16 * time.Second
	urgentGrowthPeriod = 5 * time.Second
	growthPause        = 2500 * time.Millisecond
	// returnDuration is the time in which the capacity also returns to the known one. Cuts during a stall of the network end far below it.
	returnDuration = 3 * time.Second
	// noEffectDuration of cuts that do not end a delay shows that it has another cause. That delay is then tolerated, and all signs are
	// ignored for a time that doubles.
	noEffectDuration  = 4 * time.Second
	minIgnoreDuration = 10 * time.Second
	maxIgnoreDuration = 160 * time.Second
	// Below minLoad of the known capacity, loss and brief delays come from bursts that a lower mean rate would not end.
	minLoad = 0.7
	// peakSampleCount is the number of samples whose highest throughput is taken for the capacity.
	peakSampleCount = int(500 * time.Millisecond / Interval)
)

// Limit is what a node's viewers may use, in bytes per second. The zero value is no limit.
type Limit struct {
	// Pace is the highest rate over a few milliseconds.
	Pace float64
	// FullRateBudget is the mean rate up to which feeds get their main video.
	FullRateBudget float64
	// FirstViewerReserve is added to it for the first viewer of each camera, whose keyframes do not coincide with others.
	FirstViewerReserve float64
	// LowRateBudget is the mean rate up to which feeds get every frame of their low rate, and new ones are admitted.
	LowRateBudget float64
}

// Regulator estimates the capacity of one node's outgoing bandwidth. The zero value is ready for use.
type Regulator struct {
	signal      signal
	attribution attribution
	throughputs [peakSampleCount]float64
	sampleCount int

	// capacity is in bytes per second, for viewers and mesh together. It is zero without a limit.
	capacity float64
	// knownCapacity is the throughput at the first cut. It follows the capacities at which the congestion returns.
	knownCapacity float64
	// cutCapacity is its value after the last cut, and previousCapacity before the first cut of the current congestion.
	cutCapacity, previousCapacity float64
	cutAt, delayedAt              media.Instant
	isConfirmed                   bool
	// congestedAt is the first of the cutCount cuts of the current congestion, or zero.
	congestedAt media.Instant
	cutCount    int
	// grownDuration is the time without a queue since the last cut, up to updatedAt, and growth the same in growth periods.
	grownDuration          time.Duration
	growth                 float64
	updatedAt, burstsUntil media.Instant

	ignoreUntil    media.Instant
	ignoreDuration time.Duration
}

// IsLimiting reports whether the last Update returned a limit.
func (r *Regulator) IsLimiting() bool { return r.capacity > 0 }

// HasViewerQueue reports whether there is a limit, or the viewers' bursts have lately shown that there may soon be one.
func (r *Regulator) HasViewerQueue() bool {
	return r.updatedAt >= r.ignoreUntil && (r.IsLimiting() || r.updatedAt < r.burstsUntil)
}

// Update returns the limit until its next call.
func (r *Regulator) Update(now media.Instant, sample Sample) Limit {
	r.throughputs[r.sampleCount%peakSampleCount] = sample.ViewerRate + sample.MeshRate
	r.sampleCount++
	isMostlyViewers := r.attribution.isDueToViewers(now, &sample)
	isLoaded := !r.IsLimiting() || slices.Max(r.throughputs[:]) >= minLoad*r.knownCapacity
	if !isLoaded {
		sample.PeerLoss = 0
	}
	isDelayed, isCongested := r.signal.classifySample(now, &sample)
	switch {
	case now < r.ignoreUntil || !isDelayed || !isLoaded && !isCongested:
		r.congestedAt, r.cutCount, r.signal.peakDelay = 0, 0, 0
		r.raiseCapacity(now, &sample)
	case r.congestedAt != 0 && now.Sub(r.congestedAt) > noEffectDuration:
		r.undoCuts(now)
	default:
		if r.delayedAt = now; isCongested && isMostlyViewers && now.Sub(r.cutAt) >= cutInterval {
			r.cutCapacityToThroughput(now, sample.Load+sample.MeshRate)
		}
		r.isConfirmed = r.isConfirmed || isMostlyViewers && r.congestedAt != 0 && now.Sub(r.congestedAt) >= confirmationDuration
	}
	if r.updatedAt = now; isMostlyViewers && (isDelayed || r.signal.getPortDelay(sample.PeerDelay) > delayThreshold/2) {
		r.burstsUntil = now.Add(minLimitDuration)
	}
	if !r.IsLimiting() {
		r.isConfirmed = false
		return Limit{}
	}
	pace := r.getPace(sample.MeshRate)
	limit := Limit{Pace: pace, FullRateBudget: fullRateRatio * pace, FirstViewerReserve: (lowRateRatio - fullRateRatio) * pace, LowRateBudget: lowRateRatio * pace}
	if r.isConfirmed = r.isConfirmed && sample.LowRateDemand > limit.FullRateBudget; !r.isConfirmed {
		limit.Pace, limit.LowRateBudget = max(pace, sample.LowRateDemand/fullRateRatio), math.Inf(1)
	}
	return limit
}

func (r *Regulator) getPace(meshRate float64) float64 {
	return max(paceRatio*r.capacity-meshRate, minViewerShare*paceRatio*r.capacity)
}

func (r *Regulator) cutCapacityToThroughput(now media.Instant, load float64) {
	capacity := slices.Max(r.throughputs[:])
	switch {
	case !r.IsLimiting():
		r.congestedAt, r.previousCapacity, r.knownCapacity = now, 0, capacity
	case r.congestedAt == 0:
		// The acks do not yet cover the congestion, and the port has just carried about the capacity.
		r.congestedAt, r.previousCapacity, capacity = now, r.capacity, cutRatio*r.capacity
		if r.grownDuration > 0 {
			r.knownCapacity = (r.knownCapacity + capacity) / 2
		}
	case capacity < cutRatio*load:
		capacity = min(capacity, cutRatio*r.capacity)
	case r.cutCount < maxCutCount:
		capacity = cutRatio * r.capacity
	default:
		return
	}
	r.cutCount++
	r.capacity, r.cutCapacity, r.cutAt, r.grownDuration, r.growth = capacity, capacity, now, 0, 0
}

func (r *Regulator) undoCuts(now media.Instant) {
	if now.Sub(r.ignoreUntil) > maxIgnoreDuration {
		r.ignoreDuration = 0
	}
	r.ignoreDuration = min(max(2*r.ignoreDuration, minIgnoreDuration), maxIgnoreDuration)
	r.ignoreUntil, r.congestedAt = now.Add(r.ignoreDuration), 0
	r.signal.toleratedDelay = r.signal.peakDelay
	r.capacity, r.cutCapacity = r.previousCapacity, r.previousCapacity
}

// raiseCapacity grows slowly near the known capacity, and then ever faster. The limit ends when it is twice the demand.
func (r *Regulator) raiseCapacity(now media.Instant, sample *Sample) {
	if !r.IsLimiting() {
		return
	}
	if elapsed := now.Sub(r.updatedAt); now.Sub(r.delayedAt) > growthPause {
		period := growthPeriod
		if sample.LowRateDemand > lowRateRatio*r.getPace(sample.MeshRate) {
			period = urgentGrowthPeriod
		}
		r.grownDuration, r.growth = r.grownDuration+elapsed, r.growth+float64(elapsed)/float64(period)
	}
	returned := max(cutRatio*r.knownCapacity-r.cutCapacity, 0) * min(float64(r.grownDuration)/float64(returnDuration), 1)
	r.capacity = (r.cutCapacity + returned) * (1 + r.growth*r.growth*r.growth)
	if now.Sub(r.cutAt) > minLimitDuration && r.getPace(sample.MeshRate) > 2*sample.Demand {
		r.capacity = 0
	}
}
