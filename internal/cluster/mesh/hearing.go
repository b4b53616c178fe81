package mesh

import "slices"

// IsHeardByPeer is IsReachedByPeer for a decision that must not wait for the slowest peer's suspicion: it counts only the peers
// that hear node. A node that finds half of its peers late is probably the slow one, so it still counts them all.
func IsHeardByPeer(peers []PeerState, node NodeID) bool {
	timelyCount := 1
	for _, peer := range peers {
		if peer.Reachable && !peer.IsLate {
			timelyCount++
		}
	}
	if 2*timelyCount <= len(peers)+1 {
		return IsReachedByPeer(peers, node)
	}
	return slices.ContainsFunc(peers, func(peer PeerState) bool { return peer.Hears(node) })
}
