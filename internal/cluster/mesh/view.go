package mesh

import (
	"cmp"
	"slices"
)

// scope selects one of the lists of a view.
type scope int

const (
	// scopePeers has the other nodes of this node's subcluster.
	scopePeers scope = iota
	// scopeLinks has the nodes with an open link.
	scopeLinks
	// scopeNodes has all other nodes.
	scopeNodes
	scopeCount
)

// view is what this node knows of the others. It is immutable, and its lists are sorted by NodeID.
type view struct {
	states                                     [scopeCount][]PeerState
	isIsolated, isPartitioned, lacksMostVoters bool
	reports                                    voterReports
}

// Peers returns the state of every other node of this node's subcluster, by rising NodeID. Their Reaches list only that
// subcluster. The caller must not modify the result of Peers, Links or ListNodeStates.
func (m *Mesh) Peers() []PeerState { return m.view.Load().states[scopePeers] }

// Links returns the state of every open link, by rising NodeID. A voter has a link to every node.
func (m *Mesh) Links() []PeerState { return m.view.Load().states[scopeLinks] }

// ListNodeStates returns the state of every other node, by rising NodeID. It is that of the node's link, or else what the
// voters report. Reaches and Disconnects are zero outside this node's subcluster.
func (m *Mesh) ListNodeStates() []PeerState { return m.view.Load().states[scopeNodes] }

// GetNodeState returns the entry of ListNodeStates for node. This node and unknown nodes are unreachable in it.
func (m *Mesh) GetNodeState(node NodeID) PeerState {
	state, _ := FindState(m.ListNodeStates(), node)
	return state
}

// FindState returns the state of node in states, which are sorted by NodeID, or else an unreachable state and false.
func FindState(states []PeerState, node NodeID) (PeerState, bool) {
	index, found := findStateIndex(states, node)
	if !found {
		return PeerState{Member: Member{Node: node}}, false
	}
	return states[index], true
}

func findStateIndex(states []PeerState, node NodeID) (int, bool) {
	return slices.BinarySearchFunc(states, node, func(state PeerState, node NodeID) int { return cmp.Compare(state.Member.Node, node) })
}

// IsReachable reports whether node is this node, or is reachable in ListNodeStates.
func (m *Mesh) IsReachable(node NodeID) bool {
	return node == m.config.Self.Node || m.GetNodeState(node).Reachable
}

// IsIsolated reports whether this node has permanent links, and none is reachable. A node that has just joined does not count.
func (m *Mesh) IsIsolated() bool { return m.view.Load().isIsolated }

// IsPartitioned returns the latest result of DetectPartition for the permanent links.
func (m *Mesh) IsPartitioned() bool { return m.view.Load().isPartitioned }

// LacksMostVoters reports whether this node reaches no majority of the voters, directly or through a peer.
func (m *Mesh) LacksMostVoters() bool { return m.view.Load().lacksMostVoters }

// OnPeerChange adds an observer of every change to an entry of Peers. Calls come from one goroutine, after the lists
// reflect the change, and must not block. An entry that has left the list is reported as unreachable, with IsClosed.
func (m *Mesh) OnPeerChange(observer func(PeerState)) { m.addObserver(scopePeers, observer) }

// OnLinkChange is OnPeerChange for Links.
func (m *Mesh) OnLinkChange(observer func(PeerState)) { m.addObserver(scopeLinks, observer) }

// OnNodeChange is OnPeerChange for ListNodeStates.
func (m *Mesh) OnNodeChange(observer func(PeerState)) { m.addObserver(scopeNodes, observer) }

func (m *Mesh) addObserver(s scope, observer func(PeerState)) {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	m.observers[s] = append(m.observers[s], observer)
}

// publishView replaces the view if any of its inputs has changed, and tells the observers.
func (m *Mesh) publishView() {
	hasChanged := m.isViewStale.Swap(false)
	for _, p := range m.sortedPeers {
		state := PeerState{Member: Member{Node: p.node}, IsClosed: true}
		if p.session.Load() != nil {
			state = p.getLinkState(m.needsLink(p))
		}
		if !state.isIdentical(p.published) {
			m.recordReachability(p, state)
			p.published, hasChanged = state, true
		}
	}
	if !hasChanged {
		return
	}
	next := m.buildView()
	previous := m.view.Swap(next)
	m.notifyUnreachable()
	m.mutex.Lock()
	observers, latenessObservers := m.observers, m.latenessObservers
	m.mutex.Unlock()
	for s := range scopeCount {
		notifyObservers(observers[s], previous.states[s], next.states[s])
	}
	notifyLatenessObservers(latenessObservers, previous.states[scopePeers], next.states[scopePeers])
}

func (m *Mesh) recordReachability(p *peer, next PeerState) {
	wasSuspected := !p.published.Reachable && !p.published.IsClosed && !p.published.IsConnecting
	switch {
	case p.published.Reachable && !next.Reachable && !next.IsClosed:
		m.metrics.suspicions.Inc()
	case wasSuspected && next.Reachable:
		// A connection from before the fault may be dead, or in retransmission backoff.
		m.requestClient.CloseIdleConnections()
	default:
		return
	}
	m.config.Logger.Info("peer reachability changed", "peer", p.node, "reachable", next.Reachable)
}

func (m *Mesh) buildView() *view {
	var peers, permanentLinks []PeerState
	links, nodes := make([]PeerState, 0, len(m.sortedPeers)), make([]PeerState, 0, len(m.sortedPeers))
	for _, p := range m.sortedPeers {
		if p.role.isLocal {
			state := p.published
			state.Reaches = m.filterLocalNodes(state.Reaches)
			peers = append(peers, state)
		}
	}
	m.markDegraded(peers)
	reports := m.collectReports()
	for _, p := range m.sortedPeers {
		link := p.published
		state, isLocal := FindState(peers, p.node)
		var reported reportedNode
		if link.IsClosed || link.IsConnecting || link.isStale {
			reported = reports.findNode(p.node)
		}
		switch {
		case isLocal:
			link.Health, link.IsSlow = state.Health, slices.Contains(m.heartbeat.SlowPeers, p.node)
		case link.IsClosed || link.IsConnecting || link.Reachable && reported.Process != 0:
			state = reported.toState()
		default:
			state = PeerState{Member: link.Member, Reachable: link.Reachable, Health: link.Health, IsLate: link.IsLate, WentSilent: link.WentSilent}
		}
		nodes = append(nodes, state)
		if !link.IsClosed {
			links = append(links, link)
		}
		if p.role.isPermanent && (link.Reachable || p.startupTicks == 0) {
			permanentLinks = append(permanentLinks, link)
		}
	}
	m.metrics.openLinks.Set(float64(len(links)))
	return &view{
		states:     [scopeCount][]PeerState{scopePeers: peers, scopeLinks: links, scopeNodes: nodes},
		reports:    reports,
		isIsolated: IsIsolated(permanentLinks), isPartitioned: DetectPartition(m.IsPartitioned(), permanentLinks),
		lacksMostVoters: LacksMostVoters(m.config.Self.Node, m.appliedTopology.nodes, permanentLinks),
	}
}

func (m *Mesh) filterLocalNodes(nodes []NodeID) []NodeID {
	if !m.appliedTopology.isDivided {
		return nodes
	}
	return slices.DeleteFunc(slices.Clone(nodes), func(node NodeID) bool {
		p := m.getPeer(node)
		return node != m.config.Self.Node && (p == nil || !p.role.isLocal)
	})
}

func notifyObservers(observers []func(PeerState), previous, next []PeerState) {
	notify := func(state PeerState) {
		for _, observer := range observers {
			observer(state)
		}
	}
	for _, state := range previous {
		if _, remains := FindState(next, state.Member.Node); !remains {
			notify(PeerState{Member: state.Member, Disconnects: state.Disconnects + 1, IsClosed: true})
		}
	}
	for _, state := range next {
		if before, existed := FindState(previous, state.Member.Node); !existed || !state.Equals(before) {
			notify(state)
		}
	}
}

// Equals reports whether observers need not be told of a change from s to other.
func (s PeerState) Equals(other PeerState) bool {
	return s.Member == other.Member && s.Reachable == other.Reachable && s.Health == other.Health &&
		s.Disconnects == other.Disconnects && s.IsConnecting == other.IsConnecting && slices.Equal(s.Reaches, other.Reaches)
}

func (s PeerState) isIdentical(other PeerState) bool {
	return s.Equals(other) && s.IsLate == other.IsLate && s.WentSilent == other.WentSilent && s.IsClosed == other.IsClosed && s.isStale == other.isStale &&
		slices.Equal(s.SlowPeers, other.SlowPeers) && slices.Equal(s.LatePeers, other.LatePeers)
}
