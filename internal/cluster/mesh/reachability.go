package mesh

import (
	"slices"

	"example.com/fieldcam/internal/cluster/control"
)

// IsIsolated reports whether peers, a result of Mesh.Peers, is not empty and has no reachable peer.
func IsIsolated(peers []PeerState) bool {
	return len(peers) > 0 && !slices.ContainsFunc(peers, func(peer PeerState) bool { return peer.Reachable })
}

// IsReachedByPeer reports whether a reachable member of peers reaches node.
func IsReachedByPeer(peers []PeerState, node NodeID) bool {
	return slices.ContainsFunc(peers, func(peer PeerState) bool { return peer.Reachable && slices.Contains(peer.Reaches, node) })
}

// Hears reports whether the peer is on time, and has had node's latest heartbeats. After a node fails, that ends on every
// peer before the first one suspects it. A decision that needs no peer to hear a suspected node therefore waits for none.
func (s PeerState) Hears(node NodeID) bool {
	return s.Reachable && !s.IsLate && slices.Contains(s.Reaches, node) && !slices.Contains(s.LatePeers, node)
}

// LacksMostVoters reports whether self reaches no majority of the voters among nodes, directly or through a peer.
func LacksMostVoters(self NodeID, nodes []control.NodeInfo, peers []PeerState) bool {
	voterCount, reachedCount := 0, 0
	for _, node := range nodes {
		if !node.Voter {
			continue
		}
		voterCount++
		isReachable := func(peer PeerState) bool { return peer.Member.Node == node.ID && peer.Reachable }
		if node.ID == self || slices.ContainsFunc(peers, isReachable) || IsReachedByPeer(peers, node.ID) {
			reachedCount++
		}
	}
	return voterCount > 0 && 2*reachedCount <= voterCount
}

// Link names a period in which no message to or from one process was lost.
type Link struct {
	Member      Member
	Disconnects uint64
}

// GetLink returns the current Link to the peer.
func (s PeerState) GetLink() Link { return Link{s.Member, s.Disconnects} }
