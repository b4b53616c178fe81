package mesh

import "slices"

// IsIsolated reports whether peers, a result of Mesh.Peers, is not empty and has no reachable peer.
func IsIsolated(peers []PeerState) bool {
	return len(peers) > 0 && !slices.ContainsFunc(peers, func(peer PeerState) bool { return peer.Reachable })
}

// IsReachedByPeer reports whether a reachable member of peers reaches node.
func IsReachedByPeer(peers []PeerState, node NodeID) bool {
	return slices.ContainsFunc(peers, func(peer PeerState) bool { return peer.Reachable && slices.Contains(peer.Reaches, node) })
}
