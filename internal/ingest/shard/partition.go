package shard

import "example.com/fieldcam/internal/cluster/mesh"

// detectPartition reports whether this node is probably partitioned, about 200 ms before the failure
// detector says so. Its acks would keep agents' paths on it for that long. The state starts only with
// several late peers, since one says nothing about this node, and lasts until any peer is on time.
func detectPartition(wasPartitioned bool, peers []mesh.PeerState, isLate func(mesh.NodeID) bool) bool {
	lateCount := 0
	for index := range peers {
		if peer := &peers[index]; peer.Reachable {
			if !isLate(peer.Member.Node) {
				return false
			}
			lateCount++
		}
	}
	return lateCount >= 2 || (wasPartitioned && lateCount > 0)
}
