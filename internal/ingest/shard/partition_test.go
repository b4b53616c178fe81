package shard

import (
	"slices"
	"testing"

	"github.com/stretchr/testify/assert"

	"example.com/fieldcam/internal/cluster/mesh"
)

func TestNodeIsPartitionedOnlyIfSeveralPeersAreAllLate(t *testing.T) {
	one, both := []mesh.NodeID{2}, []mesh.NodeID{2, 3}
	for name, test := range map[string]struct {
		reachable, late          []mesh.NodeID
		wasPartitioned, expected bool
	}{
		"both are late":               {both, both, false, true},
		"one is suspected first":      {one, both, true, true},
		"one is on time again":        {both, one, true, false},
		"one is down and one is late": {one, both, false, false},
	} {
		var peers []mesh.PeerState
		for _, node := range both {
			peers = append(peers, mesh.PeerState{Member: mesh.Member{Node: node}, Reachable: slices.Contains(test.reachable, node)})
		}
		isLate := func(node mesh.NodeID) bool { return slices.Contains(test.late, node) }
		assert.Equal(t, test.expected, detectPartition(test.wasPartitioned, peers, isLate), name)
	}
}
