package mesh

import "time"

// ClockOffsets returns, for this node and each reachable node, its wall clock minus cluster time.
func (m *Mesh) ClockOffsets() map[NodeID]time.Duration {
	clusterOffset, current := m.clock.estimate.Load().offset, m.view.Load()
	offsets := make(map[NodeID]time.Duration, len(current.states[scopeNodes])+1)
	offsets[m.config.Self.Node] = readWallOffset() - clusterOffset
	for _, state := range current.states[scopeNodes] {
		node := state.Member.Node
		if state.IsReported {
			if reported := current.reports.findNode(node); reported.HasClockOffset {
				offsets[node] = reported.ClockOffset
			}
		} else if p := m.getPeer(node); p != nil && state.Reachable {
			if clock := p.clock.Load(); clock != nil && clock.isPrecise() {
				offsets[node] = clock.wallOffset - clusterOffset
			}
		}
	}
	return offsets
}
