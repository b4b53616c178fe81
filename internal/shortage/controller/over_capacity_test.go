package controller

import (
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
)

func TestNodeIsOverCapacityOnlyWhileMostOthersHaveRoom(t *testing.T) {
	for shortNodeCount, isExpected := range map[NodeID]bool{1: true, 2: true, 3: false} {
		c := newTestCluster(t)
		overflowPorts := func(_ NodeID, path *Path, _ *Feed) {
			if path.Edge <= shortNodeCount {
				path.GapCount, path.Delay = 6, 200*time.Millisecond
			}
		}
		c.run(t, lastingDeficit-time.Second, overflowPorts)
		assert.False(t, c.controllers[0].IsOverCapacity())
		c.run(t, 3*time.Second, overflowPorts)
		for _, own := range c.controllers {
			assert.Equal(t, isExpected && own.self <= shortNodeCount, own.IsOverCapacity(), "node %d, %d short nodes", own.self, shortNodeCount)
		}
		c.run(t, 10*time.Second, func(NodeID, *Path, *Feed) {})
		assert.False(t, c.controllers[0].IsOverCapacity())
	}
}
