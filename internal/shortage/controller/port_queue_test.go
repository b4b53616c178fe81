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
	assert.False(t, last.IsUpdateDue(0, false))
	assert.True(t, last.IsUpdateDue(startPortDelay, false))
	assert.False(t, last.IsUpdateDue(startPortDelay, true), "the viewers yield first")

	c.setPortDelay(startPortDelay, last.self)
	c.run(t, Interval, leaveUnchanged)
	assert.False(t, last.IsUpdateDue(startPortDelay, false))
	require.NoError(t, first.HandleMessage(c.now+1, last.self, c.messages[len(c.messages)-1]))
	assert.True(t, first.IsUpdateDue(0, false))

	c.run(t, Interval, leaveUnchanged)
	assert.False(t, first.IsUpdateDue(0, false))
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
func TestLimitsForABurstEndWithIt(t *testing.T) {
	c := newTestCluster(t)
	for range 3 {
		c.setPortDelay(startPortDelay, nodeCount)
		c.run(t, Interval, leaveUnchanged)
		c.setPortDelay(0, nodeCount)
		c.run(t, 4*Interval, leaveUnchanged)
		for _, own := range c.controllers {
			assert.Zero(t, own.CountLimitedCameras(), "node %d", own.self)
		}
	}
}

func (c *testCluster) growPortDelay(t *testing.T) {
	for _, delay := range []time.Duration{100 * time.Millisecond, 400 * time.Millisecond} {
		c.setPortDelay(delay, allNodes...)
		c.run(t, Interval, leaveUnchanged)
	}
}

func TestLimitsOutlastAQueueThatHasGrown(t *testing.T) {
	c := newTestCluster(t)
	c.growPortDelay(t)
	c.setPortDelay(0, allNodes...)
	c.run(t, time.Second, leaveUnchanged)
	for _, own := range c.controllers {
		assert.Positive(t, own.CountLimitedCameras(), "node %d", own.self)
	}
}

func TestLongerRouteToAllPeersEndsItsLimitsWithinASecondAndHidesNoQueue(t *testing.T) {
	c := newTestCluster(t)
	for index := range 100 {
		c.setPortDelay(time.Duration(80+index%2*30)*time.Millisecond, allNodes...)
		c.run(t, Interval, leaveUnchanged)
		for _, own := range c.controllers {
			require.True(t, index < int(time.Second/Interval) || own.CountLimitedCameras() == 0, "interval %d, node %d", index, own.self)
		}
	}
	c.setPortDelay(300*time.Millisecond, allNodes...)
	c.run(t, Interval, leaveUnchanged)
	assert.Positive(t, c.controllers[0].CountLimitedCameras())
}

func TestSteadyPortDelayIsToleratedUnlessItsQueueOverflows(t *testing.T) {
	for _, gapCount := range []int{0, 2} {
		c := newTestCluster(t)
		c.growPortDelay(t)
		// In a collapse the throughput falls far below the capacity, as it does when limits have had their effect.
		c.run(t, 15*time.Second, func(_ NodeID, path *Path, _ *Feed) { path.LinkBytes, path.GapCount = path.LinkBytes/4, gapCount })
		for _, own := range c.controllers {
			assert.Equal(t, gapCount > 0, len(own.ListShortages()) > 0, "gapCount %d, node %d", gapCount, own.self)
		}
	}
}

func TestBudgetOfEverythingWaitsForACongestedNode(t *testing.T) {
	c := newTestCluster(t)
	c.growPortDelay(t)
	c.setPortDelay(0, allNodes...)
	c.run(t, time.Second, leaveUnchanged)
	for index := range 30 {
		c.setPortDelay(time.Duration(100+index%2*100)*time.Millisecond, nodeCount)
		c.run(t, Interval, leaveUnchanged)
	}
	everything := c.controllers[0].scopes[Scope{}]
	require.True(t, everything.isLimiting)
	assert.Less(t, everything.budgetKbps, 1.1*everything.capacityKbps)
}
