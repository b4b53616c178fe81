package controller

import (
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
)

func leaveUnchanged(NodeID, *Path, *Feed) {}

func (c *testCluster) setPortDelay(delay time.Duration, nodes ...NodeID) {
	for _, node := range nodes {
		c.controllers[node-1].SetTopology(Topology{PortDelay: delay})
	}
}

var allNodes = []NodeID{1, 2, 3, 4, 5, 6}

// A feed that has stalled gives no sample, and the first frame after that is taken as its base.
func TestPortQueueStartsTheLowestLimitAtOnceWithNoSampleOfVideo(t *testing.T) {
	c := newTestCluster(t)
	c.setPortDelay(startPortDelay-time.Millisecond, allNodes...)
	c.run(t, Interval, leaveUnchanged)
	assert.Empty(t, c.limits)

	c.setPortDelay(startPortDelay, allNodes...)
	c.run(t, Interval, func(_ NodeID, path *Path, feed *Feed) { path.HasDelay, feed.HasDelay = false, false })
	require.Len(t, c.limits, nodeCount*camerasPerNode)
	for _, limit := range c.limits {
		require.EqualValues(t, minLimitKbps, limit.Kbps)
	}
}

func TestQueueAtOnePortMakesAnUpdateDueOnEveryNodeOnce(t *testing.T) {
	c := newTestCluster(t)
	first, last := c.controllers[0], c.controllers[nodeCount-1]
	assert.False(t, last.IsUpdateDue(0))
	assert.True(t, last.IsUpdateDue(startPortDelay))

	c.setPortDelay(startPortDelay, last.self)
	c.run(t, Interval, leaveUnchanged)
	assert.False(t, last.IsUpdateDue(startPortDelay))
	require.NoError(t, first.HandleMessage(c.now+1, last.self, c.messages[len(c.messages)-1]))
	assert.True(t, first.IsUpdateDue(0))

	c.run(t, Interval, leaveUnchanged)
	assert.False(t, first.IsUpdateDue(0))
	assert.Contains(t, first.ListShortages(), Shortage{Scope: Scope{Kind: KindNode, Node: last.self}, IsInCluster: true})
}

func TestFirstLimitIsRepeatedInTheNextUpdates(t *testing.T) {
	c := newTestCluster(t)
	c.setPortDelay(startPortDelay, allNodes...)
	for range firstLimitCount {
		clear(c.limits)
		c.run(t, Interval, leaveUnchanged)
		assert.Len(t, c.limits, nodeCount*camerasPerNode)
	}
}

// The cached GOP of one join takes 30 ms at a port of 100 Mbit/s.
func TestLimitsForABurstEndWithItUnlessItReturns(t *testing.T) {
	c := newTestCluster(t)
	runBurst := func() (limitedNodeCount int) {
		c.setPortDelay(startPortDelay, nodeCount)
		c.run(t, Interval, leaveUnchanged)
		c.setPortDelay(0, nodeCount)
		c.run(t, 4*Interval, leaveUnchanged)
		for _, own := range c.controllers {
			limitedNodeCount += min(own.CountLimitedCameras(), 1)
		}
		return limitedNodeCount
	}
	assert.Zero(t, runBurst())
	runBurst() // The first has started the scope of everything on its own node, which had no reports yet.
	assert.Equal(t, nodeCount, runBurst())
}

func TestSteadyPortDelayIsToleratedUnlessItsQueueOverflows(t *testing.T) {
	for _, gapCount := range []int{0, 2} {
		c := newTestCluster(t)
		c.setPortDelay(400*time.Millisecond, allNodes...)
		c.run(t, 2*Interval, leaveUnchanged)
		// In a collapse the throughput falls far below the capacity, as it does when limits have had their effect.
		c.run(t, 15*time.Second, func(_ NodeID, path *Path, _ *Feed) { path.LinkBytes, path.GapCount = path.LinkBytes/4, gapCount })
		for _, own := range c.controllers {
			assert.Equal(t, gapCount > 0, len(own.ListShortages()) > 0, "gapCount %d, node %d", gapCount, own.self)
		}
	}
}
