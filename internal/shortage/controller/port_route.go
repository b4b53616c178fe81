package controller

import (
	"slices"
	"time"

	"example.com/fieldcam/internal/media"
)

const (
	// A queue that limits have not reached yet grows, within growthTimeout, by 1/growthDivisor and minGrowth.
	growthTimeout = 2 * Interval
	growthDivisor = 4
	minGrowth     = 15 * time.Millisecond
	// recentDelayCount updates cover the jitter of a route.
	recentDelayCount = 10
)

func hasGrown(start, current time.Duration) bool {
	return current > start+start/growthDivisor+minGrowth
}

// routeFilter removes a longer route from this node's port delay. It does so for all scopes, on all nodes, at once.
type routeFilter struct {
	routeDelay   time.Duration
	recentDelays [recentDelayCount]time.Duration
	// A delay has started limits at startDelay, and must grow by verdictAt. That is zero otherwise.
	startDelay time.Duration
	verdictAt  media.Instant
	// isQueue is set from that growth until the delay is gone.
	isQueue bool
	// unlimitedAt is the latest update that began with no limits.
	unlimitedAt media.Instant
}

func (f *routeFilter) getQueueDelay(portDelay time.Duration) time.Duration {
	return max(portDelay-f.routeDelay, 0)
}

// observeDelay runs in each update. Under older limits a delay gets no verdict here, because the queue of a stall or a probe stops growing too.
func (f *routeFilter) observeDelay(now media.Instant, portDelay time.Duration, hasLimits bool) {
	if !hasLimits {
		f.unlimitedAt = now
	}
	copy(f.recentDelays[1:], f.recentDelays[:])
	f.recentDelays[0] = portDelay
	ceiling := time.Duration(steadyFactor * float64(slices.Max(f.recentDelays[:])))
	f.routeDelay = min(f.routeDelay, ceiling)
	switch delay := f.getQueueDelay(portDelay); {
	case f.isQueue:
		f.isQueue = delay >= minGrowth
	case f.verdictAt == 0:
		if delay >= startPortDelay && now.Sub(f.unlimitedAt) <= growthTimeout {
			f.startDelay, f.verdictAt = delay, now.Add(growthTimeout)
		}
	case hasGrown(f.startDelay, delay):
		f.verdictAt, f.isQueue = 0, true
	case now >= f.verdictAt:
		f.verdictAt, f.routeDelay = 0, ceiling
	}
}
