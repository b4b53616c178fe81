package mesh

import (
	"time"
)

// GetQueueDelay returns by how much the current heartbeat round trip with node exceeds the shortest, or 0 with no link.
func (m *Mesh) GetQueueDelay(node NodeID) time.Duration {
	p := m.getPeer(node)
	if p == nil {
		return 0
	}
	p.mutex.Lock()
	defer p.mutex.Unlock()
	if p.detector.clock == nil {
		return 0
	}
	return max(p.detector.estimateNetworkRoundTrip()-p.detector.getBaseRoundTrip(), 0)
}

// Congestion describes the queues between this node and a peer.
type Congestion struct {
	// Delay is by how much the latest completed round trip exceeds the shortest. A failed peer therefore shows none.
	Delay time.Duration
	// HasBacklog is set while video waits far longer than that round trip. A longer route alone does not cause that.
	HasBacklog bool
	// PollDelay is the peer's Heartbeat.PollDelay.
	PollDelay time.Duration
}

// MeasureCongestion returns an entry for each node of this subcluster that has recently completed a round trip.
func (m *Mesh) MeasureCongestion() map[NodeID]Congestion {
	congestion := map[NodeID]Congestion{}
	for node, p := range *m.peers.Load() {
		p.mutex.Lock()
		if d := &p.detector; p.role.isLocal && d.hasRecentRoundTrip() {
			congestion[node] = Congestion{
				Delay: d.getQueueDelays().latest, HasBacklog: time.Duration(p.laneDelay.Load()) > d.roundTrip+slowMargin,
				PollDelay: d.latest.PollDelay,
			}
		}
		p.mutex.Unlock()
	}
	return congestion
}
