package mesh

import (
	"slices"
	"testing"

	"github.com/stretchr/testify/assert"
)

func TestNodeIsPartitionedOnlyIfSeveralPeersAreAllLate(t *testing.T) {
	one, both := []NodeID{2}, []NodeID{2, 3}
	for name, test := range map[string]struct {
		reachable, late          []NodeID
		wasPartitioned, expected bool
	}{
		"both are late":               {both, both, false, true},
		"one is suspected first":      {one, both, true, true},
		"both are suspected":          {nil, both, false, true},
		"one is on time again":        {both, one, true, false},
		"one is down and one is late": {one, both, false, false},
	} {
		var peers []PeerState
		for _, node := range both {
			peers = append(peers, PeerState{Reachable: slices.Contains(test.reachable, node), IsLate: slices.Contains(test.late, node)})
		}
		assert.Equal(t, test.expected, DetectPartition(test.wasPartitioned, peers), name)
	}
}
