package deterministic

import (
	"slices"
	"time"

	"example.com/fieldcam/internal/cluster/mesh"
	"example.com/fieldcam/internal/media"
)

const (
	lateAfterHeartbeats    = 2
	suspectAfterHeartbeats = 6
)

// detector models the mesh's failure detector. Its slices are parallel.
type detector struct {
	peers            []mesh.PeerState
	missedHeartbeats []int
	// peerStartedAt holds the origin of the clock of each peer's last heard process.
	peerStartedAt []media.Instant
	// reaches is replaced, never modified, because peers share it.
	reaches []mesh.NodeID
}

func newDetector(n *node) detector {
	var d detector
	for index := range n.links {
		if id := mesh.NodeID(index + 1); id != n.info.ID {
			d.peers = append(d.peers, mesh.PeerState{Member: mesh.Member{Node: id}})
			d.missedHeartbeats = append(d.missedHeartbeats, suspectAfterHeartbeats+1)
		}
	}
	d.peerStartedAt = make([]media.Instant, len(d.peers))
	return d
}

// exchangeHeartbeats attempts one round trip with every peer, and reports whether a state changed.
func (p *process) exchangeHeartbeats() (hasChanged bool) {
	for index := range p.peers {
		state := &p.peers[index]
		previous, peer := *state, p.sim.getNode(state.Member.Node)
		isConnected := p.node.isConnectedTo(peer)
		switch {
		case peer.isRunning() && isConnected && peer.getLink(p.node).heartbeatLosses == 0:
			p.missedHeartbeats[index], p.peerStartedAt[index] = 0, peer.process.startedAt
			state.Member, state.Health, state.Reaches = peer.process.self, peer.process.health, peer.process.reaches
		case peer.process == nil && !peer.isPoweredOff && isConnected:
			p.missedHeartbeats[index] = suspectAfterHeartbeats + 1
		default:
			p.missedHeartbeats[index]++
		}
		state.Reachable = p.missedHeartbeats[index] <= suspectAfterHeartbeats
		hasChanged = hasChanged || state.Reachable != previous.Reachable || state.Member != previous.Member ||
			state.Health != previous.Health || !slices.Equal(state.Reaches, previous.Reaches)
	}
	if hasChanged {
		p.reaches = nil
		for _, state := range p.peers {
			if state.Reachable {
				p.reaches = append(p.reaches, state.Member.Node)
			}
		}
	}
	return hasChanged
}

func (p *process) findPeer(node mesh.NodeID) int {
	return slices.IndexFunc(p.peers, func(state mesh.PeerState) bool { return state.Member.Node == node })
}

// IsLate models mesh.Mesh.IsLate.
func (p *process) IsLate(node mesh.NodeID) bool {
	return p.missedHeartbeats[p.findPeer(node)] > lateAfterHeartbeats
}

// RoundTrip models mesh.Mesh.RoundTrip.
func (p *process) RoundTrip(mesh.NodeID) time.Duration { return laneDelays[0] }

// ClusterTime models mesh.Mesh.ClusterTime.
func (p *process) ClusterTime() (media.Timestamp, time.Duration) { return p.sim.getClusterTime(), 0 }

// Peers models mesh.Mesh.Peers.
func (p *process) Peers() []mesh.PeerState { return p.peers }

// EarliestLocal models mesh.Mesh.EarliestLocal.
func (p *process) EarliestLocal(member mesh.Member, instant media.Instant) (media.Instant, bool) {
	index := p.findPeer(member.Node)
	return instant + p.peerStartedAt[index] - p.startedAt, p.peers[index].Member == member
}

// IsDegraded models mesh.Mesh.IsDegraded.
func (p *process) IsDegraded() bool { return p.health.Degraded }
