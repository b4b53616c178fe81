package deterministic

import (
	"slices"
	"time"

	"example.com/fieldcam/internal/cluster/mesh"
	"example.com/fieldcam/internal/media"
)

// peerView holds the mesh's failure detectors and their results.
type peerView struct {
	// sessions and nodeStates have an element for each other node.
	sessions   []linkSession
	nodeStates []mesh.PeerState
	// links and reaches are replaced, never modified, because peers share them.
	links, permanentLinks []mesh.PeerState
	reaches               []mesh.NodeID
	isPartitioned         bool
}

func newPeerView(n *node) (v peerView) {
	for _, peer := range n.sim.nodes {
		if peer != n {
			isPermanent := peer.info.Subcluster == n.info.Subcluster || peer.info.Voter || n.info.Voter
			session := linkSession{peer: peer, detector: mesh.NewDetector(peer.info.ID), isPermanent: isPermanent, isOpen: isPermanent}
			v.sessions, v.nodeStates = append(v.sessions, session), append(v.nodeStates, session.detector.GetState(false))
			if isPermanent {
				v.permanentLinks = append(v.permanentLinks, session.detector.GetState(false))
			}
		}
	}
	v.links, v.isPartitioned = v.permanentLinks, mesh.DetectPartition(false, v.permanentLinks)
	return v
}

// sendHeartbeats runs one tick of the detectors. A link that is cut loses heartbeats.
func (p *process) sendHeartbeats() {
	for index := range p.sessions {
		if session := &p.sessions[index]; session.closeIfIdle(p.sim.now) {
			session.detector.AdvanceTick()
		}
	}
	p.updatePeerStates()
	for index := range p.sessions {
		if session := &p.sessions[index]; session.isOpen && p.sim.now >= session.connectedAt {
			p.sendHeartbeat(session)
		}
	}
}

func (p *process) sendHeartbeat(session *linkSession) {
	receiver, l := session.peer.process, p.node.getLink(session.peer)
	if receiver == nil || l.cuts > 0 || l.heartbeatLosses > 0 {
		return
	}
	next := mesh.NewHeartbeat(0)
	next.SentAt, next.Health, next.Reaches = p.getNow(), p.health, p.reaches
	for _, link := range p.permanentLinks {
		if link.Reachable && link.IsLate {
			next.LatePeers = append(next.LatePeers, link.Member.Node)
		}
	}
	session.detector.FillEcho(&next)
	p.stalls.FillHeartbeat(&next)
	isNeeded := p.sim.now < session.neededUntil
	var report []mesh.PeerState
	if p.node.info.Voter && p.sim.config.SubclusterCount > 1 {
		report = p.links
	}
	receiveHeartbeat := func() {
		inbound := receiver.findSession(p.self.Node)
		if !inbound.acceptInbound(p.sim.now, isNeeded) {
			return
		}
		endsSilence := receiver.node.info.Subcluster == p.node.info.Subcluster && inbound.detector.EndsSilence(receiver.getNow())
		hasChanged := inbound.detector.ReceiveHeartbeat(receiver.getNow(), receiver.self.Process, p.self.Process, next)
		if inbound.report = report; hasChanged {
			receiver.updatePeerStates()
		}
		if endsSilence {
			receiver.sendHeartbeat(inbound)
		}
	}
	p.node.transmitInOrder(func() { p.sim.crossSites(p.node, session.peer, func() { receiver.deliverInput(receiveHeartbeat) }) })
}

func (p *process) updatePeerStates() {
	previousLinks := p.links
	p.reaches, p.links, p.permanentLinks = nil, make([]mesh.PeerState, 0, len(previousLinks)), p.permanentLinks[:0:0]
	for index := range p.sessions {
		session := &p.sessions[index]
		if !session.isOpen {
			continue
		}
		peer := session.peer
		session.updateState(p.sim.now, peer.process == nil && !peer.isPoweredOff && p.node.isConnectedTo(peer))
		if peer.isRemoved {
			continue
		}
		if p.links = append(p.links, session.state); session.isPermanent {
			if p.permanentLinks = append(p.permanentLinks, session.state); session.state.Reachable {
				p.reaches = append(p.reaches, peer.info.ID)
			}
		}
	}
	p.isViewStale = p.isViewStale || !slices.EqualFunc(p.links, previousLinks, mesh.PeerState.Equals)
	for index := range p.sessions {
		state := p.getNodeState(&p.sessions[index])
		p.isViewStale = p.isViewStale || !state.Equals(p.nodeStates[index]) || state.IsLate != p.nodeStates[index].IsLate
		p.nodeStates[index] = state
	}
	p.isPartitioned = mesh.DetectPartition(p.isPartitioned, p.permanentLinks)
}

// getNodeState returns the entry of mesh.Mesh.ListNodeStates.
func (p *process) getNodeState(session *linkSession) mesh.PeerState {
	state, subcluster := session.state, p.node.info.Subcluster
	switch {
	case p.sim.config.SubclusterCount <= 1:
	case session.peer.info.Subcluster == subcluster:
		state.Reaches = slices.DeleteFunc(slices.Clone(state.Reaches), func(id mesh.NodeID) bool { return p.sim.getNode(id).info.Subcluster != subcluster })
	case session.isOpen && !state.IsConnecting:
		state.Reaches = nil
	default:
		return p.findReportedState(session.peer.info.ID)
	}
	return state
}

// findReportedState prefers the voters of this node's site, and among equals one that reaches id.
func (p *process) findReportedState(id mesh.NodeID) mesh.PeerState {
	best := mesh.PeerState{Member: mesh.Member{Node: id}, IsReported: true}
	for _, isSameSite := range [...]bool{true, false} {
		for index := range p.sessions {
			voter := &p.sessions[index]
			if !voter.state.Reachable || (voter.peer.info.FailureDomain == p.node.info.FailureDomain) != isSameSite {
				continue
			}
			if reported, _ := mesh.FindState(voter.report, id); !best.Reachable && (best.Member.Process == 0 || reported.Reachable) {
				best.Member, best.Reachable, best.Health = reported.Member, reported.Reachable, reported.Health
			}
		}
		if best.Member.Process != 0 {
			break
		}
	}
	return best
}

func (p *process) findSession(node mesh.NodeID) *linkSession {
	if node > p.self.Node {
		node--
	}
	return &p.sessions[node-1]
}

// IsPartitioned models mesh.Mesh.IsPartitioned.
func (p *process) IsPartitioned() bool { return p.isPartitioned }

// IsIsolated models mesh.Mesh.IsIsolated.
func (p *process) IsIsolated() bool { return mesh.IsIsolated(p.permanentLinks) }

// ClusterTime models mesh.Mesh.ClusterTime.
func (p *process) ClusterTime() (media.Timestamp, time.Duration) { return p.sim.getClusterTime(), 0 }

// ListNodeStates models mesh.Mesh.ListNodeStates.
func (p *process) ListNodeStates() []mesh.PeerState { return p.nodeStates }

// Links models mesh.Mesh.Links.
func (p *process) Links() []mesh.PeerState { return p.links }

// EarliestLocal models mesh.Mesh.EarliestLocal.
func (p *process) EarliestLocal(member mesh.Member, instant media.Instant) (media.Instant, bool) {
	return p.findSession(member.Node).detector.EarliestLocal(member.Process, instant)
}

// IsDegraded models mesh.Mesh.IsDegraded.
func (p *process) IsDegraded() bool { return p.health.Degraded }
