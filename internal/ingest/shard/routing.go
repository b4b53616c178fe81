package shard

import (
	"slices"
	"time"

	"example.com/fieldcam/internal/cluster/mesh"
	"example.com/fieldcam/internal/media"
	"example.com/fieldcam/internal/ownership/coordinator"
)

const (
	memberCheckInterval = 500 * time.Millisecond
	// announcementInterval is the least time between two announcements of one camera to outdated edges.
	announcementInterval = 100 * time.Millisecond
)

// chooseHandler returns the node that answers the camera of e, which may be nil. It returns zero if this node
// should stay silent, so that the agent moves the path to another edge.
func (s *Shard) chooseHandler(e *entry) mesh.NodeID {
	if s.isPartitioned || s.lacksQuorum && !s.canServeWithoutCommit(e) {
		return 0
	}
	if !e.hasOwner() {
		return s.self.Node
	}
	if s.findHealth(e.Owner) != nil {
		return e.Owner.Node
	}
	// The replica of a failed owner is about to take over. Its handshake overlaps the takeover.
	switch {
	case s.isBehindCutLink(e.Owner.Node):
		return 0
	case s.findHealth(e.Replica) != nil:
		return e.Replica.Node
	case s.findHealth(e.Standby) != nil && !s.isBehindCutLink(e.Replica.Node):
		return e.Standby.Node
	default:
		return 0
	}
}

// canServeWithoutCommit reports whether an epoch that e, which may be nil, has reserved can serve its camera.
func (s *Shard) canServeWithoutCommit(e *entry) bool {
	if !e.hasOwner() || e.agentEpoch >= e.GetEndEpoch() {
		return false
	}
	hasReplica, hasStandby := s.findHealth(e.Replica) != nil, s.findHealth(e.Standby) != nil
	if s.findHealth(e.Owner) != nil {
		return hasReplica || hasStandby
	}
	return hasReplica && hasStandby && e.Reserves(e.Epoch+1)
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
		s.observeAbsence(node)
	}
	s.hasLateNode, s.missesMostNodes = lateCount > 0, 2*lateCount > linkCount+1
}

// isCutOffFromMembers reports whether this node is probably on the smaller side of a partition that divides it from the owner of e,
// which may be nil, or from all other members. A whole site that is cut off keeps some peers, so isPartitioned stays false.
func (s *Shard) isCutOffFromMembers(e *entry) bool {
	if !s.missesMostNodes || !e.hasOwner() {
		return false
	}
	isMissed := func(member mesh.Member) bool { return s.findHealth(member) == nil || s.isLate(member) }
	return s.isLate(e.Owner) || (s.isLate(e.Replica) || s.isLate(e.Standby)) && isMissed(e.Replica) && isMissed(e.Standby)
}

func (s *Shard) isLate(member mesh.Member) bool {
	peer := s.findReachablePeer(member)
	return peer != nil && peer.IsLate
}

// isOwnerLate reports whether the owner of e, which may be nil, has missed heartbeats and is not yet suspected.
func (s *Shard) isOwnerLate(e *entry) bool {
	return e.hasOwner() && e.Owner != s.self && s.isLate(e.Owner)
}

// checkMembers runs for each datagram of e, which may be nil. It tells the coordinator of members that cannot store the camera's
// frames. It keeps the links to all members open: a takeover needs the replica's at once, and without voters nothing else
// shows that the members work.
func (s *Shard) checkMembers(e *entry) {
	if !e.hasOwner() || s.now < e.nextMemberCheckAt {
		return
	}
	e.nextMemberCheckAt = s.now.Add(memberCheckInterval)
	for _, member := range e.ListMembers() {
		s.config.Network.OpenLink(member.Node)
	}
	if !s.isPartitioned && !s.lacksQuorum && (!s.isWritable(e.Owner) || !s.isWritable(e.Replica) && !s.isWritable(e.Standby)) {
		s.sendReport(e, coordinator.Report{IsUnserved: true})
	}
}

func (s *Shard) isWritable(member mesh.Member) bool {
	health := s.findHealth(member)
	return health != nil && health.IsWritable()
}

// reconcileEpoch takes a replication message of peer under another epoch than that of e, which may be nil. Whichever of the two
// is behind learns the later epoch, so a lost promise or announcement stops no camera.
func (s *Shard) reconcileEpoch(e *entry, peer mesh.NodeID, epoch media.Epoch) {
	switch {
	case e == nil:
	case epoch < e.Epoch:
		s.informEdge(e, peer)
	case epoch > e.Epoch && e.Reserves(epoch) && e.HasNode(peer):
		s.sendReport(e, coordinator.Report{PromisedEpoch: epoch})
	}
}

// informEdge has the camera's record sent to a node that has relayed a datagram, or replicated, under an earlier epoch.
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
