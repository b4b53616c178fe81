package shard

import (
	"crypto/rand"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"example.com/fieldcam/internal/cluster/mesh"
	"example.com/fieldcam/internal/media"
	"example.com/fieldcam/internal/ownership/coordinator"
	"example.com/fieldcam/internal/ownership/record"
	"example.com/fieldcam/internal/wire"
)

// newStandbyCluster has a watched camera whose standby is the edge.
func newStandbyCluster(t *testing.T) *testCluster {
	c := newTestCluster(t)
	c.demand = media.DemandWatched
	c.applyConfiguration(record.Configuration{Epoch: 2, Owner: c.owner.member, Replica: c.replica.member, Standby: c.edge.member}, c.nodes...)
	return c
}

func (c *testCluster) getConfiguration() record.Configuration {
	return c.owner.entries.Get(testCamera).Configuration
}

func (c *testCluster) applyConfiguration(configuration record.Configuration, nodes ...*testNode) {
	next := c.owner.entries.Get(testCamera).record.Clone()
	next.Configuration = configuration
	for _, n := range nodes {
		n.group.ApplyUpdate(coordinator.Update{Camera: testCamera, Record: next})
	}
	c.runFor(3 * PollInterval)
}

func TestAnyTwoOfThreeMembersAnswerWithoutQuorum(t *testing.T) {
	for index := range 2 {
		c := newStandbyCluster(t)
		c.lacksQuorum, c.unreachable = true, c.nodes[index]
		assert.Equal(t, 1, c.countReplies(c.key))
	}
}

func TestLastReservedEpochIsNotTakenOverWithoutQuorum(t *testing.T) {
	c := newStandbyCluster(t)
	last := c.getConfiguration().AtEpoch(c.getConfiguration().GetEndEpoch() - 1)
	last.Owner, last.Replica, last.Standby = c.owner.member, c.replica.member, c.edge.member
	c.applyConfiguration(last, c.nodes...)
	c.lacksQuorum, c.unreachable = true, c.owner
	assert.Zero(t, c.countReplies(c.key))
}

func TestCameraWithOneWorkingFollowerIsServed(t *testing.T) {
	c := newStandbyCluster(t)
	a := c.connectAgent()
	c.unreachable = c.replica
	a.streamFor(time.Second)
	assert.Contains(t, c.published, a.next-1)
	assert.Zero(t, c.countReports(func(report coordinator.Report) bool { return report.IsUnserved }))
}

func TestPromiseThatOnlyOneMemberKnowsIsReportedToTheOthers(t *testing.T) {
	c := newStandbyCluster(t)
	a := c.connectAgent()
	promised := c.getConfiguration().AtEpoch(3)
	c.applyConfiguration(promised, c.edge)
	assert.Equal(t, 1, c.countReports(func(report coordinator.Report) bool { return report.PromisedEpoch == promised.Epoch }))
	c.edge = c.owner
	a.streamFor(time.Second)
	assert.NotZero(t, c.countReports(func(report coordinator.Report) bool { return report.OutdatedEdge == c.owner.member.Node }))
}

func TestSessionOutlastsTheWaitForTheEarlierConfiguration(t *testing.T) {
	c := newStandbyCluster(t)
	a := c.connectAgent()
	a.sender.SendMessage(wire.AgentStatus{Epoch: 2}.Encode())
	a.streamFor(batchInterval)

	next := c.owner.entries.Get(testCamera).record.Clone()
	next.Configuration = record.Configuration{Epoch: next.GetEndEpoch(), Owner: c.owner.member, Replica: c.edge.member}
	for _, n := range c.nodes {
		n.group.ApplyUpdate(coordinator.Update{Camera: testCamera, Record: next, IsWaiting: n == c.owner})
	}
	c.published = nil
	first := a.next
	a.streamFor(time.Second)
	require.Empty(t, c.published)

	c.applyConfiguration(next.Configuration, c.owner)
	c.runFor(batchInterval)
	assert.True(t, a.hasSession())
	assert.Len(t, c.published, int(a.next-first))
}

// Resets would hold the agent at a member that will not take over.
func TestMemberFallsSilentWhileOthersHearTheOwner(t *testing.T) {
	c := newStandbyCluster(t)
	c.unreachable, c.reachedByAll = c.owner, []mesh.NodeID{c.owner.member.Node}
	require.Equal(t, 1, c.countReplies(c.key))
	c.runFor(cutLinkDelay)
	assert.Zero(t, c.countReplies(c.key))
	c.reachedByAll = nil
	assert.Equal(t, 1, c.countReplies(c.key))
}

func TestHelloAtTheReplicaIsIdleUntilTheOwnerIsLate(t *testing.T) {
	c := newStandbyCluster(t)
	c.edge = c.replica
	e := c.replica.entries.Get(testCamera)
	initiator, err := wire.NewInitiator(c.key, 1, c.replica.computeToken(e), enrolledHello, rand.Reader)
	require.NoError(t, err)
	c.sendDatagram(initiator.AppendHello(nil, 0))
	c.runFor(10 * PollInterval)
	assert.Greater(t, e.camera.deadline, c.now.Add(time.Second))

	isOwnerMissed := func(report coordinator.Report) bool { return report.IsOwnerMissed }
	require.Zero(t, c.countReports(isOwnerMissed))
	c.late = c.owner
	c.runFor(PollInterval)
	assert.Equal(t, 1, c.countReports(isOwnerMissed))

	c.late, c.replies = nil, nil
	c.applyConfiguration(e.AtEpoch(e.Epoch+1), c.nodes...)
	require.Len(t, c.replies, 1)
	_, _, err = initiator.ReadWelcome(c.replies[0])
	assert.NoError(t, err)
}
