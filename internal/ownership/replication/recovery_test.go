package replication

import (
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"example.com/fieldcam/internal/media"
	"example.com/fieldcam/internal/ownership/record"
	"example.com/fieldcam/internal/wire"
)

const nextFirstEpoch = 1 + record.ReservedEpochCount

var continuingHello = wire.Hello{Run: 1, Incarnation: firstIncarnation}

// acceptOnlyOn submits the live frames [start, end) while the other follower is stopped.
func (c *testCluster) acceptOnlyOn(t *testing.T, p *testProcess, start, end uint32) {
	c.second.isStopped, c.third.isStopped = p != c.second, p != c.third
	c.submitLive(t, start, end)
	c.deliverMessages()
	c.second.isStopped, c.third.isStopped = false, false
}

func TestSuccessorResumesAfterTheNewestFrameOfEitherFollower(t *testing.T) {
	for name, aheadIndex := range map[string]int{"replica is ahead": 1, "standby is ahead": 2} {
		t.Run(name, func(t *testing.T) {
			c := newThreeMemberCluster(t)
			c.submitLive(t, 0, 2)
			c.deliverMessages()
			c.acceptOnlyOn(t, c.listProcesses()[aheadIndex], 2, 4)
			c.first.isStopped, c.first.isSuspected = true, true

			// The standby's position arrives ahead of its promise, and the grant needs no further message.
			next := c.newConfiguration(1).AtEpoch(2)
			c.applyConfiguration(next, c.third)
			c.deliverMessages()
			assert.Contains(t, c.second.peerEpochs, next.Epoch)
			c.applyConfiguration(next, c.second)
			grant, err := c.second.GrantSession(watchedCamera, continuingHello)
			require.NoError(t, err)
			assert.Equal(t, firstIncarnation, grant.Incarnation)
			assert.Equal(t, newRange(3, 4).Start, grant.LastLive[media.SeriesMain])

			require.NoError(t, c.second.Submit(c.now, 2, newDelivery(watchedCamera, 4, true)))
			c.deliverMessages()
			assert.Equal(t, []uint32{0, 1, 2, 3, 4}, c.second.published)
		})
	}
}

func TestSuccessorGrantsNothingBeforeASecondMembersPosition(t *testing.T) {
	c := newThreeMemberCluster(t)
	c.acceptOnlyOn(t, c.third, 0, 1)
	c.first.isStopped = true
	c.applyConfiguration(c.newConfiguration(1).AtEpoch(2), c.third, c.second)
	c.inFlight = nil
	_, err := c.second.GrantSession(watchedCamera, continuingHello)
	require.ErrorIs(t, err, ErrRetry)

	c.runFor(probeTimeout + sweepInterval)
	assert.Equal(t, firstIncarnation, c.second.grantIncarnation(t, 1, firstIncarnation))
}

func TestNewFramesWaitOnlyBrieflyForALostFetch(t *testing.T) {
	c := newThreeMemberCluster(t)
	c.acceptOnlyOn(t, c.third, 0, 2)
	c.first.isStopped = true
	c.applyConfiguration(c.newConfiguration(1).AtEpoch(2), c.third)
	c.deliverMessages()
	c.applyConfiguration(c.newConfiguration(1).AtEpoch(2), c.second)
	c.inFlight = nil
	require.NoError(t, c.second.Submit(c.now, 2, newDelivery(watchedCamera, 2, true)))
	c.runFor(fetchTimeout + 2*sweepInterval)
	assert.Equal(t, []uint32{2}, c.second.published)
}

// The standby has shown a clone's frame, of which the owner knows only that it has sent it.
func TestSuccessorRaisesTheIncarnationAboveFramesThatTheOwnerHasOnlySent(t *testing.T) {
	c := newThreeMemberCluster(t)
	cloneFrame := newDelivery(watchedCamera, 0, true)
	cloneFrame.Sequence = media.NewSequence(c.first.grantIncarnation(t, 2, 0), 0)
	require.NoError(t, c.first.Submit(c.now, 1, cloneFrame))
	c.inFlight = nil
	c.third.isStopped = true
	c.applyConfiguration(c.newConfiguration(1).AtEpoch(2), c.first, c.second)
	c.deliverMessages()
	assert.Equal(t, media.NewIncarnation(2, 0), c.second.grantIncarnation(t, 1, firstIncarnation))
}

func TestOwnerContinuesInTheNextConfigurationWithNoResend(t *testing.T) {
	c := newThreeMemberCluster(t)
	c.submitLive(t, 0, 2)
	c.deliverMessages()
	c.second.isStopped = true
	next := record.Configuration{Epoch: nextFirstEpoch, Owner: c.first.config.Self, Replica: c.third.config.Self}
	c.first.ApplyRecord(c.now, &record.Record{Camera: watchedCamera, Configuration: next}, true)
	c.applyConfiguration(next, c.third)
	c.submitLive(t, 2, 4)
	c.syncAndRun(2*recoveryTimeout, nil)
	assert.Equal(t, []uint32{0, 1}, c.first.published, "an earlier configuration may be running")
	_, err := c.first.GrantSession(watchedCamera, continuingHello)
	require.ErrorIs(t, err, ErrRetry)

	c.applyConfiguration(next, c.first)
	assert.Equal(t, firstIncarnation, c.first.grantIncarnation(t, 1, firstIncarnation))
	c.syncAndRun(4*sweepInterval, nil)
	assert.Equal(t, []uint32{0, 1, 2, 3}, c.first.published)
	assert.Equal(t, media.SequenceSet{newRange(0, 4)}, c.first.durable)
	assert.Empty(t, c.first.dropped)
}

func TestOwnerOfTheNextConfigurationLearnsOfAnEpochThatItMissed(t *testing.T) {
	c := newThreeMemberCluster(t)
	c.submitLive(t, 0, 1)
	c.deliverMessages()
	c.first.isStopped = true
	c.applyConfiguration(c.newConfiguration(1).AtEpoch(2), c.third, c.second)
	c.deliverMessages()
	c.submitLive(t, 1, 2)
	for counter := range uint32(2) {
		require.NoError(t, c.second.Submit(c.now, 2, newDelivery(watchedCamera, 1+counter, true)))
	}
	c.deliverMessages()

	c.first.isStopped = false
	c.applyConfiguration(c.newConfiguration(nextFirstEpoch), c.first, c.third)
	c.deliverMessages()
	assert.False(t, c.first.CanSubmit(watchedCamera, 1))
	assert.Equal(t, []uint32{0, 1, 2}, c.first.published)
}

func TestOwnerThatGetsNoSecondPositionIssuesANewIncarnation(t *testing.T) {
	c := newThreeMemberCluster(t)
	c.submitLive(t, 0, 1)
	c.deliverMessages()
	c.second.isStopped, c.third.isStopped = true, true
	c.applyConfiguration(c.newConfiguration(nextFirstEpoch), c.first)
	c.runFor(recoveryTimeout + sweepInterval)
	assert.False(t, c.first.CanSubmit(watchedCamera, 1))
	assert.Equal(t, media.NewIncarnation(nextFirstEpoch, 0), c.first.grantIncarnation(t, 1, firstIncarnation))
}

func TestDepartingMemberGivesTheOwnerItsSecondPosition(t *testing.T) {
	c := newThreeMemberCluster(t)
	c.submitLive(t, 0, 1)
	c.deliverMessages()
	// Both followers' nodes have new processes in the next configuration.
	next := c.newConfiguration(nextFirstEpoch)
	next.Replica.Process++
	next.Standby.Process++
	c.applyConfiguration(next, c.third, c.first)
	c.deliverMessages()
	assert.True(t, c.first.CanSubmit(watchedCamera, 1))
	assert.Equal(t, firstIncarnation, c.first.grantIncarnation(t, 1, firstIncarnation))
}

func TestSuccessorFetchesFromTheReplicaThatHasJustLeft(t *testing.T) {
	c := newThreeMemberCluster(t)
	c.submitLive(t, 0, 1)
	c.deliverMessages()
	c.acceptOnlyOn(t, c.second, 1, 3)
	next := record.Configuration{Epoch: nextFirstEpoch, Owner: c.first.config.Self, Replica: c.third.config.Self}
	c.first.isStopped = true
	c.applyConfiguration(next, c.third, c.second)
	c.deliverMessages()
	c.applyConfiguration(record.Configuration{Epoch: next.Epoch + 1, Owner: next.Replica, Replica: next.Owner}, c.third)
	c.deliverMessages()
	assert.Equal(t, []uint32{0, 1, 2}, c.third.published)
	c.runFor(departureDuration + sweepInterval)
	assert.Zero(t, c.second.Statistics().MemoryBytes)
}
