package mesh

import "time"

// ClockOffsets returns, for this node and each reachable peer, its wall clock minus cluster time.
func (m *Mesh) ClockOffsets() map[NodeID]time.Duration {
	clusterOffset := m.clock.estimate.Load().offset
	offsets := map[NodeID]time.Duration{m.config.Self.Node: readWallOffset() - clusterOffset}
	for _, p := range *m.peers.Load() {
		if clock, state := p.clock.Load(), p.getState(); clock != nil && clock.isPrecise() && state.Reachable {
			offsets[state.Member.Node] = clock.wallOffset - clusterOffset
		}
	}
	return offsets
}
