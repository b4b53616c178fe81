package shortage

import (
	"testing"

	"github.com/stretchr/testify/assert"

	"example.com/fieldcam/internal/cluster/mesh"
)

func TestOnlyLossToEveryPeerIsShared(t *testing.T) {
	type counts = map[mesh.NodeID]mesh.SegmentCounts
	earlier := counts{1: {Sent: 1000, Retransmitted: 10}, 2: {Sent: 1000, Retransmitted: 10}}
	for name, test := range map[string]struct {
		current       counts
		sharedLoss    float64
		hasRecentLoss bool
	}{
		"all peers":       {counts{1: {Sent: 1100, Retransmitted: 20}, 2: {Sent: 1200, Retransmitted: 20}}, 0.05, true},
		"one peer":        {counts{1: {Sent: 1100, Retransmitted: 20}, 2: {Sent: 1200, Retransmitted: 10}}, 0, true},
		"new connections": {counts{1: {Sent: 100, Retransmitted: 20}, 3: {Sent: 100, Retransmitted: 20}}, 0, false},
		"no peer":         {counts{}, 0, false},
	} {
		var meter lossMeter
		for range lossSampleCount {
			meter.observeCounts(earlier)
		}
		sharedLoss, hasRecentLoss := meter.observeCounts(test.current)
		assert.Equal(t, test.sharedLoss, sharedLoss, name)
		assert.Equal(t, test.hasRecentLoss, hasRecentLoss, name)
	}
}
