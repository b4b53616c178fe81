package deterministic

import (
	"slices"
	"time"

	"example.com/fieldcam/internal/cluster/mesh"
	"example.com/fieldcam/internal/media"
)

// peerView holds the mesh's failure detectors and their results. Its first two slices are parallel.
type peerView struct {
	detectors []mesh.Detector
	peers     []mesh.PeerState
	// reaches is replaced, never modified, because peers share it.
	reaches       []mesh.NodeID
	isPartitioned bool
}

func newPeerView(n *node) (v peerView) {
	for index := range n.links {
		if id := mesh.NodeID(index + 1); id != n.info.ID {
			detector := mesh.NewDetector(id)
			v.detectors, v.peers = append(v.detectors, detector), append(v.peers, detector.GetState(false))
		}
	}
	v.isPartitioned = mesh.DetectPartition(false, v.peers)
	return v
}

// sendHeartbeats runs one tick of the detectors. A link that is cut loses heartbeats.
func (p *process) sendHeartbeats() {
	for index := range p.detectors {
		p.detectors[index].AdvanceTick()
	}
	p.updatePeerStates()
	for index := range p.detectors {
		peer := p.sim.getNode(p.peers[index].Member.Node)
		receiver, l := peer.process, p.node.getLink(peer)
		if receiver == nil || l.cuts > 0 || l.heartbeatLosses > 0 {
			continue
		}
		next := mesh.NewHeartbeat(0)
		next.SentAt, next.Health, next.Reaches = p.getNow(), p.health, p.reaches
		p.detectors[index].FillEcho(&next)
		receiveHeartbeat := func() {
			detector := &receiver.detectors[receiver.findPeer(p.self.Node)]
			if detector.ReceiveHeartbeat(receiver.getNow(), receiver.self.Process, p.self.Process, next) {
				receiver.updatePeerStates()
			}
		}
		p.node.transmitInOrder(func() { receiver.deliverInput(receiveHeartbeat) })
	}
}

func (p *process) updatePeerStates() {
	p.reaches = nil
	for index := range p.peers {
		peer := p.sim.getNode(p.peers[index].Member.Node)
		isRefused := peer.process == nil && !peer.isPoweredOff && p.node.isConnectedTo(peer)
		state := p.detectors[index].GetState(!isRefused)
		p.isViewStale = p.isViewStale || !state.Equals(p.peers[index])
		if p.peers[index] = state; state.Reachable {
			p.reaches = append(p.reaches, state.Member.Node)
		}
	}
	p.isPartitioned = mesh.DetectPartition(p.isPartitioned, p.peers)
}

func (p *process) findPeer(node mesh.NodeID) int {
	return slices.IndexFunc(p.peers, func(state mesh.PeerState) bool { return state.Member.Node == node })
}

// IsPartitioned models mesh.Mesh.IsPartitioned.
func (p *process) IsPartitioned() bool { return p.isPartitioned }

// ClusterTime models mesh.Mesh.ClusterTime.
func (p *process) ClusterTime() (media.Timestamp, time.Duration) { return p.sim.getClusterTime(), 0 }

// Peers models mesh.Mesh.Peers.
func (p *process) Peers() []mesh.PeerState { return p.peers }

// EarliestLocal models mesh.Mesh.EarliestLocal.
func (p *process) EarliestLocal(member mesh.Member, instant media.Instant) (media.Instant, bool) {
	return p.detectors[p.findPeer(member.Node)].EarliestLocal(member.Process, instant)
}

// IsDegraded models mesh.Mesh.IsDegraded.
func (p *process) IsDegraded() bool { return p.health.Degraded }
