package replication

import (
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"example.com/fieldcam/internal/media"
	"example.com/fieldcam/internal/ownership/record"
	"example.com/fieldcam/internal/store"
)

// newThreeMemberCluster makes the third process the standby. Both followers have readers of watchedCamera.
func newThreeMemberCluster(t testing.TB) *testCluster {
	return startTestCluster(t, func(c *testCluster) {
		c.applyConfiguration(c.newConfiguration(1), c.listProcesses()...)
		c.second.SetHasReaders(watchedCamera, true)
		c.third.SetHasReaders(watchedCamera, true)
	})
}

func (c *testCluster) newConfiguration(firstEpoch media.Epoch) record.Configuration {
	return record.Configuration{Epoch: firstEpoch, Owner: c.first.config.Self, Replica: c.second.config.Self, Standby: c.third.config.Self}
}

func (c *testCluster) applyConfiguration(configuration record.Configuration, processes ...*testProcess) {
	for _, p := range processes {
		for _, camera := range []media.CameraID{watchedCamera, unwatchedCamera} {
			p.ApplyRecord(c.now, &record.Record{Camera: camera, Configuration: configuration}, false)
		}
		p.applyEffects()
	}
}

// syncAndRun commits every running process's frames each sweep, except those of slowDisk.
func (c *testCluster) syncAndRun(duration time.Duration, slowDisk *testProcess) {
	for end := c.now.Add(duration); c.now < end; c.runFor(sweepInterval) {
		for _, p := range c.listProcesses() {
			if !p.isStopped && p != slowDisk {
				p.commitAppended(nil)
			}
		}
	}
}

func TestStandbyShowsWatchedFramesAndStoresNothing(t *testing.T) {
	c := newThreeMemberCluster(t)
	c.submitLive(t, 0, 2)
	c.submitUnwatched(t, 10, 12)
	c.runFor(extentDuration + sweepInterval)
	assert.Equal(t, []uint32{0, 1}, c.second.accepted)
	assert.Equal(t, []uint32{0, 1}, c.third.accepted)
	assert.Len(t, c.second.appended, 4)
	assert.Empty(t, c.third.appended)

	c.syncAndRun(3*time.Second, nil)
	assert.EqualValues(t, 4, c.first.durable.Count())
	assert.Equal(t, 6, c.sentFrameCount)
	assert.Zero(t, c.first.Statistics().MemoryBytes)
}

func TestEitherFollowerReleasesAWatchedFrameAtOnce(t *testing.T) {
	for index := range 2 {
		c := newThreeMemberCluster(t)
		c.listProcesses()[1+index].isStopped = true
		c.submitLive(t, 0, 2)
		c.deliverMessages()
		assert.Equal(t, []uint32{0, 1}, c.first.published)
	}
}

func TestPromiseOfOneFollowerStopsOnlyItsOwnAcceptance(t *testing.T) {
	c := newThreeMemberCluster(t)
	next := c.newConfiguration(1).AtEpoch(2)
	c.applyConfiguration(next, c.third)
	c.submitLive(t, 0, 1)
	c.deliverMessages()
	c.applyConfiguration(next, c.second)
	c.submitLive(t, 1, 2)
	c.runFor(time.Second)
	assert.Equal(t, []uint32{0}, c.first.published)
	assert.Equal(t, []uint32{0}, c.second.accepted)
	assert.Empty(t, c.third.accepted)
}

func TestFollowerSkipsOnlyFramesThatTheOtherHasAccepted(t *testing.T) {
	c := newThreeMemberCluster(t)
	c.submitLive(t, 0, 1)
	c.inFlight = nil
	c.submitLive(t, 1, 2)
	c.deliverMessages()
	assert.Empty(t, c.first.published)

	c.third.isStopped = true
	c.runFor(2 * probeTimeout)
	c.third.isStopped = false
	c.submitLive(t, 2, 3)
	c.deliverMessages()
	assert.Equal(t, []uint32{0, 1, 2}, c.first.published)
	assert.Equal(t, []uint32{2}, c.third.accepted)
}

func TestStandbyTakesTheSecondCopyWithNoResendByTheCamera(t *testing.T) {
	for name, fail := range map[string]func(*testProcess){
		"replica is silent":    func(p *testProcess) { p.isStopped = true },
		"replica is suspected": func(p *testProcess) { p.isStopped, p.isSuspected = true, true },
		"disk is slow":         func(*testProcess) {},
	} {
		t.Run(name, func(t *testing.T) {
			c := newThreeMemberCluster(t)
			c.submitLive(t, 10, 12)
			c.submitUnwatched(t, 20, 22)
			c.runFor(extentDuration + sweepInterval)
			fail(c.second)
			c.submitLive(t, 12, 14)
			c.submitUnwatched(t, 22, 24)
			require.NoError(t, c.first.Submit(c.now, 1, newDelivery(watchedCamera, 9, false)))
			c.syncAndRun(store.DefaultCommitInterval+syncAllowance+time.Second, c.second)
			assert.Equal(t, media.SequenceSet{newRange(9, 14), newRange(20, 24)}, c.first.durable)
			assert.Empty(t, c.first.dropped)
			assert.Zero(t, c.first.Statistics().MemoryBytes)

			c.second.isStopped, c.second.isSuspected = false, false
			c.syncAndRun(2*slowDuration, nil)
			assert.Equal(t, c.second.config.Self.Node, c.first.GetStoringNode(unwatchedCamera))
		})
	}
}

func TestSlowDisksOfAllMembersCauseNoThirdCopy(t *testing.T) {
	c := newThreeMemberCluster(t)
	c.submitLive(t, 0, 2)
	c.runFor(2 * time.Second)
	c.first.commitAppended(nil)
	c.runFor(slowDuration / 2)
	assert.Empty(t, c.third.appended)
	assert.Empty(t, c.first.durable)
}

func TestUnwatchedFramesAreNotRepeatedToAStandbyThatIsSlowForAnotherCamera(t *testing.T) {
	c := newThreeMemberCluster(t)
	c.second.isStopped, c.third.isStopped = true, true
	c.submitLive(t, 0, 1)
	c.submitUnwatched(t, 0, 1)
	c.runFor(time.Second)
	assert.Equal(t, 3, c.sentFrameCount)
}

func TestCopiesOfTwoFollowersAreNotAcknowledgedWithoutTheOwners(t *testing.T) {
	c := newThreeMemberCluster(t)
	c.submitLive(t, 0, 2)
	c.syncAndRun(3*time.Second, c.first)
	assert.Empty(t, c.first.durable)
}

func TestStandbyLearnsThatNobodyWatches(t *testing.T) {
	c := newThreeMemberCluster(t)
	c.submitLive(t, 0, 1)
	c.deliverMessages()
	require.Equal(t, media.DemandWatched, c.third.Status(watchedCamera).Demand)
	c.first.SetDemand(c.now, watchedCamera, 0)
	c.runFor(sweepInterval)
	assert.Zero(t, c.third.Status(watchedCamera).Demand)
}

func TestBackfillOnItsWayToASlowReplicaIsNeitherRepeatedNorDropped(t *testing.T) {
	c := newThreeMemberCluster(t)
	c.submitLive(t, 10, 11)
	c.deliverMessages()
	require.NoError(t, c.first.Submit(c.now, 1, newDelivery(watchedCamera, 0, false)))
	delayed := c.inFlight
	c.inFlight, c.second.isStopped = nil, true
	c.submitLive(t, 11, 12)
	c.runFor(probeTimeout + sweepInterval)
	require.NoError(t, c.first.Submit(c.now, 1, newDelivery(watchedCamera, 1, false)))
	c.deliverMessages()
	require.Len(t, c.third.appended, 1)

	c.inFlight, c.second.isStopped = delayed, false
	c.syncAndRun(3*sweepInterval, nil)
	assert.Equal(t, media.SequenceSet{newRange(0, 2), newRange(10, 11)}, c.first.durable)
	assert.Empty(t, c.first.dropped)
}

func (c *testCluster) removeStandbyReaders() {
	c.third.SetHasReaders(watchedCamera, false)
	c.third.applyEffects()
	c.deliverMessages()
}

func TestStandbyWithoutReadersGetsFramesOnlyWhileTheReplicaIsLate(t *testing.T) {
	c := newThreeMemberCluster(t)
	c.removeStandbyReaders()
	sendFrames := func(start, end uint32) {
		for counter := start; counter < end; counter++ {
			c.now = c.now.Add(33 * time.Millisecond)
			c.submitLive(t, counter, counter+1)
			c.deliverMessages()
		}
	}
	sendFrames(0, 2)
	c.second.isStopped = true
	sendFrames(2, 4)
	assert.Equal(t, []uint32{0, 1, 2, 3}, c.first.published)
	c.second.isStopped = false
	sendFrames(4, 7)
	assert.Equal(t, []uint32{2, 3, 4}, c.third.accepted)
}

func TestStandbyWithoutFramesFetchesTheGOPAtAHandOver(t *testing.T) {
	c := newThreeMemberCluster(t)
	c.removeStandbyReaders()
	c.submitLive(t, 0, 2)
	c.deliverMessages()
	c.first.SetDemand(c.now, watchedCamera, 0)
	c.first.SetDemand(c.now, watchedCamera, media.DemandWatched)
	c.submitLive(t, 2, 3)
	c.deliverMessages()
	c.applyConfiguration(c.newConfiguration(1).AtEpoch(3), c.listProcesses()...)
	c.deliverMessages()
	assert.Equal(t, []uint32{0, 1, 2}, c.third.published)
}

func TestIdleCameraUploadsToTheStandbyWhileItsReplicaIsLost(t *testing.T) {
	c := newThreeMemberCluster(t)
	c.runFor(3 * settleInterval)
	c.second.isStopped, c.second.isSuspected = true, true
	require.True(t, c.first.AcceptsBackfill(c.now, unwatchedCamera))
	require.NoError(t, c.first.Submit(c.now, 1, newDelivery(unwatchedCamera, 1, false)))
	c.syncAndRun(3*sweepInterval, nil)
	assert.EqualValues(t, 1, c.first.durable.Count())
}
