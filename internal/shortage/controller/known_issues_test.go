//go:build knownissues

package controller

import (
	"math/rand/v2"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
)

func TestKnownIssueMuchLongerRouteStartsNoLimit(t *testing.T) {
	const addedDelay = 600 * time.Millisecond
	c := newTestCluster(t)
	c.run(t, time.Second, func(_ NodeID, path *Path, feed *Feed) { path.Delay, feed.Delay = addedDelay, addedDelay })
	assert.Zero(t, len(c.limits), "limited cameras")
}

func TestKnownIssueJitterBetweenNodesStartsNoLimit(t *testing.T) {
	const jitter = 60 * time.Millisecond
	c, random := newTestCluster(t), rand.New(rand.NewPCG(1, 1))
	limitedCount := 0
	for range 10 * time.Second / Interval {
		for _, node := range allNodes {
			c.setPortDelay(time.Duration((random.Float64()+random.Float64())*float64(jitter)), node)
		}
		c.run(t, Interval, leaveUnchanged)
		limitedCount += min(c.controllers[0].CountLimitedCameras(), 1)
	}
	assert.Zero(t, time.Duration(limitedCount)*Interval, "time with limits")
}

// The queues grow until the first limit has passed one of them and a modem's round trip. A watched frame passes up to ten.
func TestKnownIssueStepOfThePacketRateMakesNoWatchedFrameLate(t *testing.T) {
	const excessLoad, step, modemRoundTrip, passCount = 0.7, 50 * time.Millisecond, 90 * time.Millisecond, 10
	c := newTestCluster(t)
	var queue time.Duration
	for len(c.limits) == 0 {
		if queue += time.Duration(excessLoad * float64(step)); c.controllers[0].IsUpdateDue(2*queue, false) {
			c.setPortDelay(2*queue, allNodes...)
			c.run(t, Interval, leaveUnchanged)
		}
		require.Less(t, queue, time.Second)
	}
	// The heartbeat that showed the queue has passed it twice.
	queue += time.Duration(excessLoad * float64(3*queue+modemRoundTrip))
	assert.Less(t, passCount*queue, 1500*time.Millisecond)
}
