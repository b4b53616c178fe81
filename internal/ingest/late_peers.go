package ingest

import "example.com/fieldcam/internal/cluster/mesh"

// latePeers is the first sign of a failure, about 200 ms before the failure detector's. It only steers
// agents' paths, so that they are on working edges by the time of the takeover.
type latePeers struct {
	nodes []mesh.NodeID
	// isCutOff is set if every reachable peer is late. One peer alone says nothing about this node.
	isCutOff bool
}

func (l *latePeers) refreshNodes(peers []mesh.PeerState, isLate func(mesh.NodeID) bool) {
	l.nodes = l.nodes[:0]
	reachableCount := 0
	for index := range peers {
		if peer := &peers[index]; peer.Reachable {
			reachableCount++
			if isLate(peer.Member.Node) {
				l.nodes = append(l.nodes, peer.Member.Node)
			}
		}
	}
	l.isCutOff = reachableCount >= 2 && len(l.nodes) == reachableCount
}
