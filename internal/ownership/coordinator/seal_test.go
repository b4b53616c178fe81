package coordinator

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"example.com/fieldcam/internal/cluster/mesh"
	"example.com/fieldcam/internal/media"
	"example.com/fieldcam/internal/ownership/record"
)

// runUntilCommitted runs until the stored configuration is a later one than the first.
func (c *testCluster) runUntilCommitted() time.Duration {
	c.t.Helper()
	return c.runUntil(func() bool { return c.stored.GetFirstEpoch() > 1 })
}

func TestLostMemberIsReplacedWithinOneRoundTrip(t *testing.T) {
	for _, lost := range []mesh.NodeID{1, 2, 3} {
		c := newTestCluster(t, 4)
		c.setStopped(true, lost)
		assert.InDelta(t, 2.1, c.runUntilCommitted().Seconds(), 0.1, "node %d", lost)
		assert.Less(t, c.runUntil(func() bool { return c.getServing().HasNode(4) }), roundTripDuration, "node %d", lost)
		assert.False(t, c.stored.HasNode(lost))
		c.runUntil(func() bool { return !c.stored.HasUnendedConfigurations() })
	}
}

func TestUnwatchedCameraKeepsALostMemberLongerIfNoNodeCanReplaceIt(t *testing.T) {
	for demand, expected := range map[media.Demand]time.Duration{media.DemandWatched: 2 * time.Second, 0: 2*time.Second + shrinkDelay} {
		c := newTestCluster(t, 3)
		c.demand = demand
		c.setStopped(true, 3)
		assert.InDelta(t, expected.Seconds(), c.runUntilCommitted().Seconds(), 0.2)
		assert.False(t, c.stored.HasStandby())
	}
}

func TestCameraThatKeepsALostMemberIsNotRescanned(t *testing.T) {
	c := newTestCluster(t, 4)
	c.demand = 0
	c.setStopped(true, 3, 4)
	c.runFor(5 * time.Second)
	owner := c.getNode(1)
	evaluationCount := owner.Statistics().Evaluations
	c.observeNodes()
	owner.Tick(c.now)
	assert.Equal(t, evaluationCount, owner.Statistics().Evaluations)

	c.setStopped(false, 4)
	owner.Tick(c.now)
	assert.Greater(t, owner.Statistics().Evaluations, evaluationCount)
	assert.Less(t, c.runUntilCommitted(), time.Second)
	assert.True(t, c.stored.HasNode(4))
}

func TestCameraPastThreeQuartersOfItsEpochsIsCounted(t *testing.T) {
	c := newTestCluster(t, 3)
	require.Zero(t, c.getNode(2).Statistics().HighEpochCameras)
	c.getNode(1).HandleReport(c.now, Report{Record: c.stored, MinEpoch: media.MaxEpoch / 5 * 4})
	c.runFor(time.Second)
	assert.Equal(t, 1, c.getNode(2).Statistics().HighEpochCameras)
}

func TestNewOwnerWaitsForASecondSeal(t *testing.T) {
	c := newTestCluster(t, 4)
	c.setStopped(true, 3)
	c.lossyLinks[link{2, 1}], c.lossyLinks[link{2, 4}] = true, true
	c.runUntilCommitted()
	c.runFor(sealTimeout - roundTripDuration)
	require.True(t, c.getNode(1).update.IsWaiting)
	c.runUntilOwnedBy(1)
	assert.True(t, c.stored.IsUnsealed(1))
}

func TestNewMemberRelaysTheSealsThatTheOwnerCannotReach(t *testing.T) {
	c := newTestCluster(t, 5)
	c.cutLink(1, 2)
	c.setStopped(true, 3)
	c.runUntilCommitted()
	c.runUntilOwnedBy(1)
	assert.Empty(t, c.stored.Unsealed)
}

func TestReservationIsRenewedBeforeItIsUsedUp(t *testing.T) {
	c := newTestCluster(t, 3)
	for range 2 * record.ReservedEpochCount {
		suspected := c.getServing()
		c.setStopped(true, suspected.Owner.Node)
		require.Equal(t, roundTripDuration, c.runUntilOwnedBy(suspected.Replica.Node))
		c.setStopped(false, suspected.Owner.Node)
		c.runFor(3 * time.Second)
	}
	assert.EqualValues(t, 1+3*record.ReservedEpochCount, c.getServing().Epoch, "six takeovers use one reservation")
}

func TestTwoUnreachableMembersAreReplacedUnsealedUntilOneReturns(t *testing.T) {
	for _, lost := range [][]mesh.NodeID{{1, 2}, {1, 3}, {2, 3}, {1, 2, 3}} {
		c := newTestCluster(t, 7)
		c.setStopped(true, lost...)
		assert.InDelta(t, (sealTimeout - mesh.MinSilence).Seconds(), c.runUntilCommitted().Seconds(), 0.1, "nodes %v", lost)
		require.True(t, c.stored.IsUnsealed(1))
		assert.Less(t, c.runUntil(func() bool { return c.getServing().IsAssigned() }), roundTripDuration)

		c.setStopped(false, lost[1:len(lost)-1]...)
		c.runFor(5 * time.Second)
		require.True(t, c.stored.IsUnsealed(1), "one seal does not end it")
		c.setStopped(false, lost[0])
		c.runUntil(func() bool { return !c.stored.HasUnendedConfigurations() })
	}
}

// The control state may answer a minority whose mesh is cut, or has yet to reconnect.
func TestMinorityReplacesNoMembersThatItMisses(t *testing.T) {
	for _, minority := range [][]mesh.NodeID{{3, 4}, {4, 5}} {
		c := newTestCluster(t, 5)
		c.demand = 0
		for _, inside := range minority {
			for outside := range mesh.NodeID(5) {
				if !slices.Contains(minority, outside+1) {
					c.cutLink(inside, outside+1)
				}
			}
		}
		c.runFor(20 * time.Second)
		assert.EqualValues(t, 1, c.getServing().Owner.Node)
		assert.Zero(t, c.getNode(3).Statistics().Changes[ReasonTakeover]+c.getNode(4).Statistics().Changes[ReasonTakeover]+
			c.getNode(5).Statistics().Changes[ReasonTakeover])
	}
}

func TestSealTimeoutStartsAgainWhenMostVotersReturn(t *testing.T) {
	c := newTestCluster(t, 7)
	c.setStopped(true, 1, 2, 3, 4)
	c.runFor(10 * time.Second)
	c.setStopped(false, 4)
	assert.InDelta(t, recoveryDelay.Seconds(), c.runUntilCommitted().Seconds(), 0.1, "the other links may be about to reconnect")
}

func TestRevocationSucceedsOnceTwoMembersHaveSealed(t *testing.T) {
	for _, operator := range []mesh.NodeID{1, 4} {
		c := newTestCluster(t, 5)
		c.setStopped(true, 2)
		assert.False(t, c.revokeKey(operator).HasUnendedConfigurations())
		assert.True(t, c.getNode(1).update.Record.Revoked)
		assert.True(t, c.getNode(3).update.Record.Revoked)

		c = newTestCluster(t, 5)
		c.setStopped(true, 2, 3)
		assert.True(t, c.revokeKey(operator).IsUnsealed(1))
		c.setStopped(false, 3)
		c.runUntil(func() bool { return !c.stored.HasUnendedConfigurations() })
	}
}

func TestMembersFinishARevocationWhoseNodeFailsAfterTheCommit(t *testing.T) {
	c := newTestCluster(t, 4)
	c.getNode(4).SubmitEdit(c.now, testCamera, record.Revoke(1), func(*record.Record, error) {})
	c.runUntilCommitted()
	c.setStopped(true, 4)
	c.runUntil(func() bool { return !c.stored.HasUnendedConfigurations() })
	assert.Equal(t, 2, c.commitCount)
}

func TestStandbyWhoseSiteReturnsWaitsForItsOwnLinks(t *testing.T) {
	for _, demand := range []media.Demand{0, media.DemandWatched} {
		c := newTestCluster(t, 5)
		c.demand, c.hasQuorum = demand, false
		for _, inside := range []mesh.NodeID{3, 4} {
			for _, outside := range []mesh.NodeID{1, 2, 5} {
				c.cutLink(inside, outside)
			}
		}
		c.runFor(3 * time.Second)
		// The link from the standby's neighbor to the replica returns first.
		c.cutLinks[link{2, 4}], c.cutLinks[link{4, 2}] = false, false
		c.observeNodes()
		c.getNode(1).isStopped, c.hasQuorum = true, true // The owner would replace the standby first.
		c.runFor(time.Second)
		assert.Zero(t, c.commitCount, "demand %v: %+v", demand, c.stored.Configuration)
	}
}
