package shard

import (
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"example.com/fieldcam/internal/media"
	"example.com/fieldcam/internal/ownership/coordinator"
	"example.com/fieldcam/internal/ownership/record"
	"example.com/fieldcam/internal/wire"
)

// swapRolesUnannounced makes the replica the owner, and tells only the members.
func (c *testCluster) swapRolesUnannounced() {
	next := c.owner.entries.Get(testCamera).record.Clone()
	next.Configuration = record.Configuration{Epoch: next.Epoch + 1, Owner: next.Replica, Replica: next.Owner}
	c.owner, c.replica = c.replica, c.owner
	for _, n := range []*testNode{c.owner, c.replica} {
		n.group.ApplyUpdate(coordinator.Update{Camera: testCamera, Record: next})
	}
	c.runFor(2 * PollInterval)
}

func (c *testCluster) countReports(isIncluded func(coordinator.Report) bool) (count int) {
	for _, report := range c.reports {
		if isIncluded(report) {
			count++
		}
	}
	return count
}

func TestMemberForwardsForAnOutdatedEdgeAndInformsIt(t *testing.T) {
	c := newTestCluster(t)
	c.swapRolesUnannounced()
	c.demand = media.DemandWatched
	a := c.connectAgent()
	a.streamFor(time.Second)
	assert.Greater(t, len(c.published), 40)
	assert.NotZero(t, c.replica.Statistics().ForwardedDatagrams)
	informCount := c.countReports(func(report coordinator.Report) bool { return report.OutdatedEdge == c.edge.member.Node })
	assert.InDelta(t, int(time.Second/announcementInterval), informCount, 2)
}

func TestReplicaDoesNotForwardForAnEdgeThatCannotReachTheOwner(t *testing.T) {
	c := newTestCluster(t)
	a := c.connectAgent()
	e := c.edge.entries.Get(testCamera)
	e.Owner.Process++
	a.streamFor(10 * PollInterval)
	assert.Empty(t, c.published)
	assert.NotZero(t, c.replica.group.Drops(DropNoOwner))
}

func TestEdgeReportsACameraWhosePairDoesNotWork(t *testing.T) {
	c := newTestCluster(t)
	a := c.connectAgent()
	isUnserved := func(report coordinator.Report) bool { return report.IsUnserved }
	a.streamFor(time.Second)
	require.Zero(t, c.countReports(isUnserved))
	c.unreachable = c.replica
	a.streamFor(time.Second)
	assert.Equal(t, 2*int(time.Second/memberCheckInterval), c.countReports(isUnserved), "the edge and the owner each report")
}

func TestEdgeKeepsEntriesOnlyForCamerasThatItRelays(t *testing.T) {
	c := newTestCluster(t)
	for camera := range media.CameraID(100) {
		c.applyEpoch(1000+camera, 1)
	}
	require.Zero(t, c.edge.entries.CountValues())
	welcome, _ := c.completeHandshake(enrolledHello)
	require.Equal(t, wire.Refusal(0), welcome.Refusal)
	assert.Equal(t, 1, c.edge.entries.CountValues())
	c.applyEpoch(testCamera, 2)
	assert.Zero(t, c.edge.entries.CountValues())
}
