package shard

import (
	"slices"
	"time"

	"example.com/fieldcam/internal/cluster/mesh"
	"example.com/fieldcam/internal/ownership/coordinator"
)

const (
	pairCheckInterval = 500 * time.Millisecond
	// announcementInterval is the least time between two announcements of one camera to outdated edges.
	announcementInterval = 100 * time.Millisecond
)

// chooseHandler returns the node that answers the camera of e, which may be nil. It returns zero if this node
// should stay silent, so that the agent moves the path to another edge.
func (s *Shard) chooseHandler(e *entry) mesh.NodeID {
	if s.isPartitioned || s.lacksQuorum && !s.hasWorkingPair(e) {
		return 0
	}
	if !e.hasOwner() {
		return s.self.Node
	}
	// The replica of a failed owner is about to take over. Its handshake overlaps the compare-and-swap.
	for _, member := range [...]mesh.Member{e.Owner, e.Replica} {
		if s.findHealth(member) != nil {
			return member.Node
		}
	}
	return 0
}

// hasWorkingPair reports whether the epoch of e, which may be nil, can serve its camera with no change of the record.
func (s *Shard) hasWorkingPair(e *entry) bool {
	return e.hasOwner() && e.agentEpoch <= e.Epoch && s.findHealth(e.Owner) != nil && s.findHealth(e.Replica) != nil
}

// findHealth returns nil unless member is this process or a reachable one, in any subcluster.
func (s *Shard) findHealth(member mesh.Member) *mesh.Health {
	if member == s.self {
		return &s.health
	}
	if peer := s.findReachablePeer(member); peer != nil {
		return &peer.Health
	}
	return nil
}

func (s *Shard) findReachablePeer(member mesh.Member) *mesh.PeerState {
	index, isFound := slices.BinarySearch(s.nodeIDs, member.Node)
	if isFound && s.nodes[index].Member == member && s.nodes[index].Reachable {
		return &s.nodes[index]
	}
	return nil
}

// observeNodes takes the nodes' states, and lists their IDs in one cache line or two for the search of each datagram.
func (s *Shard) observeNodes() {
	s.nodes, s.nodeIDs = s.config.Network.ListNodeStates(), s.nodeIDs[:0]
	linkCount, lateCount := 0, 0
	for index := range s.nodes {
		node := &s.nodes[index]
		if s.nodeIDs = append(s.nodeIDs, node.Member.Node); !node.IsReported {
			linkCount++
		}
		if node.IsLate {
			lateCount++
		}
	}
	s.missesMostNodes = 2*lateCount > linkCount+1
}

// isCutOffFromPair reports whether this node is probably on the smaller side of a partition that divides it from a member of e,
// which may be nil. A whole site that is cut off keeps some peers, so isPartitioned stays false.
func (s *Shard) isCutOffFromPair(e *entry) bool {
	return s.missesMostNodes && e.hasOwner() && (s.isLate(e.Owner) || s.isLate(e.Replica))
}

func (s *Shard) isLate(member mesh.Member) bool {
	peer := s.findReachablePeer(member)
	return peer != nil && peer.IsLate
}

// isOwnerLate reports whether the owner of e, which may be nil, has missed heartbeats and is not yet suspected.
func (s *Shard) isOwnerLate(e *entry) bool {
	return e.hasOwner() && e.Owner != s.self && s.isLate(e.Owner)
}

// checkPair runs for each datagram of e, which may be nil. It tells the coordinator of a pair that cannot store the camera's
// frames. It keeps the links to both members open: a takeover needs the replica's at once, and without voters nothing else
// shows that the members work.
func (s *Shard) checkPair(e *entry) {
	if !e.hasOwner() || s.now < e.nextPairCheckAt {
		return
	}
	e.nextPairCheckAt = s.now.Add(pairCheckInterval)
	s.config.Network.OpenLink(e.Owner.Node)
	s.config.Network.OpenLink(e.Replica.Node)
	owner, replica := s.findHealth(e.Owner), s.findHealth(e.Replica)
	if !s.isPartitioned && !s.lacksQuorum && (owner == nil || replica == nil || !owner.IsWritable() || !replica.IsWritable()) {
		s.sendReport(e, coordinator.Report{IsUnserved: true})
	}
}

// informEdge has the camera's record sent to an edge that relayed a datagram under an earlier epoch.
func (s *Shard) informEdge(e *entry, edge mesh.NodeID) {
	if edge != s.self.Node && s.now >= e.nextAnnouncementAt {
		e.nextAnnouncementAt = s.now.Add(announcementInterval)
		s.sendReport(e, coordinator.Report{OutdatedEdge: edge})
	}
}

// forwardToHandler passes on a datagram for which this node is not the handler, if its route came from an earlier epoch.
// Each hop raises the datagram's epoch, so there is no loop. Under the same epoch the edge cannot reach the owner, whose
// replies it would not get either.
func (s *Shard) forwardToHandler(e *entry, d *datagram, wasDeferred bool) {
	handler := s.chooseHandler(e)
	if e == nil || d.epoch >= e.Epoch || handler == 0 {
		s.group.CountDrops(DropNoOwner, 1)
		return
	}
	kind := mesh.KindUrgentUplink
	if wasDeferred {
		kind = mesh.KindUplink
	}
	d.epoch = e.Epoch
	s.statistics.ForwardedDatagrams++
	s.relayDatagram(handler, kind, d)
}
