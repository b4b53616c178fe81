package controller

import (
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
)

func TestFallingDelayStartsLimitsOnlyIfTheNodesLackCPU(t *testing.T) {
	for _, shardWait := range []time.Duration{0, 3 * MinShardWait} {
		c := newTestCluster(t)
		c.shardWait = shardWait
		for _, delay := range []time.Duration{380 * time.Millisecond, 300 * time.Millisecond} {
			c.run(t, Interval, func(_ NodeID, _ *Path, feed *Feed) { feed.Delay = delay })
		}
		assert.Equal(t, shardWait > 0, c.controllers[0].CountLimitedCameras() > 0, "shardWait %v", shardWait)
	}
}
