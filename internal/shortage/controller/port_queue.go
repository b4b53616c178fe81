package controller

import (
	"slices"
	"time"

	"example.com/fieldcam/internal/media"
)

// A queue at the nodes' ports delays a watched frame up to ten times, so it must be found sooner than a queue that is passed
// once. Each node measures its own, which needs no agreement among many samples. See journal/packet-rate.md.
const (
	// portDelayThreshold is the round trip through a node's port that shows a shortage, and startPortDelay starts limits at once.
	portDelayThreshold = 40 * time.Millisecond
	startPortDelay     = 60 * time.Millisecond
	// viewerQueueDelay is what a crowd's keyframes cause at a port.
	viewerQueueDelay = 150 * time.Millisecond
	// portCutFactor deepens a cut, because the throughput includes what is filling the queues between the nodes.
	portCutFactor = 0.8
	// A delay that has not grown, and is gone within burstDuration of such a start, was a burst or a longer route. The limits then
	// end.
	burstDuration = growthTimeout + 2*Interval
)

// getCameraDelay returns the part of this node's port delay that limits on cameras may end.
func (c *Controller) getCameraDelay(portDelay time.Duration, hasViewerQueue bool) time.Duration {
	if hasViewerQueue {
		portDelay -= viewerQueueDelay
	}
	return c.route.getQueueDelay(portDelay)
}

// findPortDelay returns the delay that most nodes of the scope reach.
func (e *evidence) findPortDelay() time.Duration { return e.PortDelays.findMedian() }

func (e *evidence) findLongestPortDelay() time.Duration {
	if len(e.PortDelays) == 0 {
		return 0
	}
	return time.Duration(slices.Max(e.PortDelays)) * time.Millisecond
}

func (e *evidence) hasPortQueue() bool { return e.findPortDelay() >= portDelayThreshold }

// needsLimitsAtOnce takes the summary of a scope that has no limits.
func (r *regulator) needsLimitsAtOnce(s *summary) bool {
	toleratedDelay := time.Duration(r.tolerated[portDelayIndex] * float64(portDelayThreshold))
	return s.findPortDelay() >= startPortDelay+toleratedDelay && s.CameraCount >= minSampleCount
}

// endLimitsOfBurst takes a scope with limits, and reports whether it has ended them.
func (r *regulator) endLimitsOfBurst(now media.Instant, s *summary) bool {
	if hasGrown(r.startDelay, s.findLongestPortDelay()) {
		r.mayBeBurstUntil = 0
	}
	if now >= r.mayBeBurstUntil || r.congestedCount > 0 {
		return false
	}
	*r = regulator{tolerated: r.tolerated}
	return true
}

// IsUpdateDue reports whether Update should not wait for the end of the Interval, because the first limits are due. It takes
// the current values of the Topology.
func (c *Controller) IsUpdateDue(portDelay time.Duration, hasViewerQueue bool) bool {
	if len(c.sentLimits) > 0 {
		return false
	}
	for node, r := range c.reports {
		scope := Scope{Kind: KindNode, Node: node}
		if s, exists := r.findSummary(scope); exists && r.receivedAt > c.updatedAt && c.getScope(scope).needsLimitsAtOnce(&s) {
			return true
		}
	}
	return c.getCameraDelay(portDelay, hasViewerQueue) >= startPortDelay && c.getCameraDelay(c.portDelay, c.hasViewerQueue) < startPortDelay
}
