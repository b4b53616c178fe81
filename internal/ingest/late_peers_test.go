package ingest

import (
	"slices"
	"testing"

	"github.com/stretchr/testify/assert"

	"example.com/fieldcam/internal/cluster/mesh"
)

func TestNodeIsCutOffOnlyIfSeveralPeersAreAllLate(t *testing.T) {
	for name, test := range map[string]struct {
		reachable, late []mesh.NodeID
		expected        latePeers
	}{
		"one of two is late":    {[]mesh.NodeID{2, 3}, []mesh.NodeID{2}, latePeers{[]mesh.NodeID{2}, false}},
		"both are late":         {[]mesh.NodeID{2, 3}, []mesh.NodeID{2, 3}, latePeers{[]mesh.NodeID{2, 3}, true}},
		"the only peer is late": {[]mesh.NodeID{2}, []mesh.NodeID{2, 3}, latePeers{[]mesh.NodeID{2}, false}},
	} {
		var peers []mesh.PeerState
		for _, node := range []mesh.NodeID{2, 3} {
			peers = append(peers, mesh.PeerState{Member: mesh.Member{Node: node}, Reachable: slices.Contains(test.reachable, node)})
		}
		var actual latePeers
		actual.refreshNodes(peers, func(node mesh.NodeID) bool { return slices.Contains(test.late, node) })
		assert.Equal(t, test.expected, actual, name)
	}
}
