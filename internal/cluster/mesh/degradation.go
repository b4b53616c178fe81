package mesh

import (
	"slices"
	"time"
)

// Each node reports, in its heartbeats, the peers whose round trips are much slower than its others'. A node
// that most of its peers report is degraded. A round trip is that of a heartbeat, or of video if that takes longer, less
// the distance between two domains. Only the nodes of one subcluster report each other. See journal/degraded-nodes.md.
const (
	// A round trip is slow above slowMargin plus slowFactor times the median of the other peers' round trips.
	slowMargin = 100 * time.Millisecond
	slowFactor = 3
	// reportAfterTicks consecutive slow ticks start a report, which lasts for reportTicks after the last one.
	reportAfterTicks = 4
	reportTicks      = 100
	// viewerQueueReportTicks replaces reportAfterTicks for a peer with Health.HasViewerQueue. It drains its queue within that time,
	// while a report would send its viewers to fill the next node's port.
	viewerQueueReportTicks = 30
	// In the last loadProbeTicks of a report the peer gets a normal node's traffic, because a slow port is
	// fast while it is idle. The probe goes on while it has a backlog, which grows slowly at a port just below the load.
	loadProbeTicks = 20
)

// slownessReport is this node's classification of one peer.
type slownessReport struct {
	slowTicks, remainingTicks int
	hasViewerQueue            bool
}

func (r *slownessReport) observeTick(isSlow, hasBacklog bool) {
	if r.remainingTicks > 1 || !hasBacklog {
		r.remainingTicks = max(r.remainingTicks-1, 0)
	}
	if r.slowTicks++; !isSlow {
		r.slowTicks = 0
	}
	if r.slowTicks >= reportAfterTicks && !r.hasViewerQueue || r.slowTicks >= viewerQueueReportTicks {
		r.remainingTicks = reportTicks
	}
}

func (r *slownessReport) isActive() bool { return r.remainingTicks > 0 }

func (r *slownessReport) needsLoadProbe() bool {
	return r.isActive() && r.remainingTicks <= loadProbeTicks
}

// laneDelay times one byte of a lane after another, from its entry to its acknowledgement. A port with a short queue drops
// packets and delays no heartbeat, so its backlog shows only here.
type laneDelay struct {
	// timedOffset follows the byte that has waited for waitedTicks. previousTicks is the wait of the one before.
	timedOffset                int64
	waitedTicks, previousTicks int
}

func (d *laneDelay) observeTick(ackedBytes, enteredBytes int64) time.Duration {
	if ackedBytes < d.timedOffset {
		d.waitedTicks++
	} else {
		*d = laneDelay{timedOffset: enteredBytes, previousTicks: d.waitedTicks}
	}
	if ackedBytes == enteredBytes {
		d.previousTicks = 0
	}
	return time.Duration(max(d.waitedTicks, d.previousTicks)) * heartbeatInterval
}

// isSlowRoundTrip compares roundTrips[index] with the others. A slow observer sees no slow peer.
func isSlowRoundTrip(roundTrips []time.Duration, index int, margin time.Duration) bool {
	if roundTrips[index] <= margin || len(roundTrips) < 2 {
		return false
	}
	others := slices.Concat(roundTrips[:index], roundTrips[index+1:])
	slices.Sort(others)
	return roundTrips[index] > margin+slowFactor*others[(len(others)-1)/2]
}

func (p *peer) getHealth() Health {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	return p.detector.latest.Health
}

// classifyPeers advances the report on each reachable peer by one tick, and returns the reported ones.
func (m *Mesh) classifyPeers(reachable []*peer) (slow []NodeID) {
	roundTrips, isLaneSlower := make([]time.Duration, len(reachable)), make([]bool, len(reachable))
	var normalBytes int64
	for index, p := range reachable {
		heartbeatRoundTrip, baseRoundTrip := p.estimateRoundTrip()
		laneRoundTrip := p.measureLaneDelay()
		roundTrips[index], isLaneSlower[index] = max(heartbeatRoundTrip, laneRoundTrip, baseRoundTrip)-baseRoundTrip, laneRoundTrip > heartbeatRoundTrip
	}
	for index, p := range reachable {
		p.slowness.hasViewerQueue = p.getHealth().HasViewerQueue
		sentBytes := p.recentSentBytes.Swap(0)
		hasBacklog := isLaneSlower[index] && isSlowRoundTrip(roundTrips, index, 0)
		if p.slowness.observeTick(isSlowRoundTrip(roundTrips, index, m.saturation.getSlowMargin()), hasBacklog); p.slowness.isActive() {
			slow = append(slow, p.node)
		} else {
			normalBytes += sentBytes
		}
	}
	for _, p := range reachable {
		if p.slowness.needsLoadProbe() {
			p.queues[laneBulk].push(kindLoadProbe, make([]byte, min(normalBytes/int64(len(reachable)), MaxMessageSize)))
		}
	}
	return slow
}

// selectDegraded returns the nodes that most of the other reachable nodes report. ownReport is that of self.
// Degraded and unreachable nodes together stay a minority.
func selectDegraded(self NodeID, ownReport []NodeID, peers []PeerState) (degraded []NodeID) {
	reachable := []NodeID{self}
	reported := slices.Clone(ownReport)
	for _, state := range peers {
		if state.Reachable {
			reachable = append(reachable, state.Member.Node)
			reported = append(reported, state.SlowPeers...)
		}
	}
	reportCounts := map[NodeID]int{}
	for _, node := range reported {
		reportCounts[node]++
	}
	slices.Sort(reachable)
	for _, node := range reachable {
		leavesMajority := 2*(len(reachable)-len(degraded)-1) > len(peers)+1
		if leavesMajority && 2*reportCounts[node] > len(reachable)-1 {
			degraded = append(degraded, node)
		}
	}
	return degraded
}

// IsDegraded reports whether the peers find this node much slower than the rest.
func (m *Mesh) IsDegraded() bool { return m.isDegraded.Load() }

// markDegraded sets Health.Degraded in states, and the result of IsDegraded.
func (m *Mesh) markDegraded(states []PeerState) {
	degraded := selectDegraded(m.config.Self.Node, m.heartbeat.SlowPeers, states)
	for index := range states {
		states[index].Health.Degraded = slices.Contains(degraded, states[index].Member.Node)
	}
	m.isDegraded.Store(slices.Contains(degraded, m.config.Self.Node))
	if !slices.Equal(degraded, m.degradedNodes) {
		m.degradedNodes = degraded
		m.metrics.degradedNodes.Set(float64(len(degraded)))
		m.config.Logger.Warn("the set of degraded nodes changed", "degraded", degraded)
	}
}
