package controller

import (
	"time"

	"example.com/fieldcam/internal/media"
)

// A queue at the nodes' ports delays a watched frame up to ten times, so it must be found sooner than a queue that is passed
// once. Each node measures its own, which needs no agreement among many samples. See journal/packet-rate.md.
const (
	// portDelayThreshold is the round trip through a node's port that shows a shortage, and startPortDelay starts limits at once.
	portDelayThreshold = 40 * time.Millisecond
	startPortDelay     = 60 * time.Millisecond
	// portCutFactor deepens a cut, because the throughput includes what is filling the queues between the nodes.
	portCutFactor = 0.8
	// A queue that is gone within burstDuration of such a start has not waited for the limits, which then end. Another start
	// within burstMemory counts as a shortage all the same.
	burstDuration = 2*Interval + Interval/2
	burstMemory   = 2 * time.Second
)

// findPortDelay returns the delay that most nodes of the scope reach.
func (e *evidence) findPortDelay() time.Duration { return e.PortDelays.findMedian() }

func (e *evidence) hasPortQueue() bool { return e.findPortDelay() >= portDelayThreshold }

// needsLimitsAtOnce takes the summary of a scope that has no limits.
func (r *regulator) needsLimitsAtOnce(s *summary) bool {
	toleratedDelay := time.Duration(r.tolerated[portDelayIndex] * float64(portDelayThreshold))
	return s.findPortDelay() >= startPortDelay+toleratedDelay && s.CameraCount >= minSampleCount
}

// endLimitsOfBurst takes a scope with limits and no congestion, and reports whether it has ended them.
func (r *regulator) endLimitsOfBurst(now media.Instant) bool {
	if now >= r.mayBeBurstUntil {
		return false
	}
	*r = regulator{tolerated: r.tolerated, nextBurstAt: now.Add(burstMemory)}
	return true
}

// IsUpdateDue reports whether Update should not wait for the end of the Interval, because the first limits are due. portDelay
// is the current Topology.PortDelay.
func (c *Controller) IsUpdateDue(portDelay time.Duration) bool {
	if len(c.sentLimits) > 0 {
		return false
	}
	for node, r := range c.reports {
		scope := Scope{Kind: KindNode, Node: node}
		if s, exists := r.findSummary(scope); exists && r.receivedAt > c.updatedAt && c.getScope(scope).needsLimitsAtOnce(&s) {
			return true
		}
	}
	return portDelay >= startPortDelay && c.portDelay < startPortDelay
}
