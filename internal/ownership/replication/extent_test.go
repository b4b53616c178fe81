package replication

import (
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"example.com/fieldcam/internal/media"
)

func (c *testCluster) submitUnwatched(t *testing.T, start, end uint32) {
	for counter := start; counter < end; counter++ {
		require.NoError(t, c.first.Submit(c.now, 1, newDelivery(unwatchedCamera, counter, true)))
	}
}

func (c *testCluster) joinUnwatched() {
	c.first.SetDemand(c.now, unwatchedCamera, media.DemandWatched)
	c.first.applyEffects()
}

func TestUnwatchedFramesShareAMessage(t *testing.T) {
	c := newTestCluster(t)
	c.submitUnwatched(t, 0, 3)
	assert.Zero(t, c.extentCount)
	assert.True(t, c.first.AcceptsBackfill(c.now, unwatchedCamera))
	c.runFor(extentDuration + sweepInterval)
	assert.Equal(t, 1, c.extentCount)
	assert.Equal(t, []uint32{0, 1, 2}, c.first.published)
	assert.Len(t, c.second.appended, 3)
}

func TestJoinFlushesTheExtent(t *testing.T) {
	c := newTestCluster(t)
	c.submitUnwatched(t, 0, 2)
	c.joinUnwatched()
	c.deliverMessages()
	assert.Equal(t, []uint32{0, 1}, c.first.published)
}

func TestEventFlushesTheExtent(t *testing.T) {
	c := newTestCluster(t)
	c.submitUnwatched(t, 0, 2)
	event := newDelivery(unwatchedCamera, 0, true)
	event.Track = media.TrackEvent
	event.Sequence += media.SeriesEvent.Sequences().Start
	require.NoError(t, c.first.Submit(c.now, 1, event))
	c.deliverMessages()
	assert.Len(t, c.first.appended, 3)
}

func TestResentExtentAddsOnlyItsNewFrames(t *testing.T) {
	c := newTestCluster(t)
	c.submitUnwatched(t, 0, 2)
	c.now = c.now.Add(extentDuration)
	c.first.SendExtent(c.now, unwatchedCamera)
	c.submitUnwatched(t, 2, 4)
	c.joinUnwatched()
	c.deliverMessages()
	assert.Equal(t, 2, c.extentCount)
	assert.Equal(t, []uint32{0, 1, 2, 3}, c.first.published)
	assert.Len(t, c.second.appended, 4)
}

func TestDueExtentIncludesTheWholeBatch(t *testing.T) {
	c := newTestCluster(t)
	c.submitUnwatched(t, 0, 1)
	c.first.SendExtent(c.now, unwatchedCamera)
	c.now = c.now.Add(extentDuration)
	c.submitUnwatched(t, 1, 4)
	c.first.SendExtent(c.now, unwatchedCamera)
	c.first.applyEffects()
	c.deliverMessages()
	assert.Equal(t, 1, c.extentCount)
	assert.Equal(t, []uint32{0, 1, 2, 3}, c.first.published)
}

func TestReplicaCountsAWholeExtentWhileItRetainsOneOfItsFrames(t *testing.T) {
	c := newTestCluster(t)
	c.submitUnwatched(t, 0, 3)
	c.submitUnwatched(t, testGOPLength, testGOPLength+1) // The gap releases the earlier frames.
	c.runFor(extentDuration + sweepInterval)
	require.Equal(t, 1, c.extentCount)
	assert.Greater(t, c.second.Statistics().MemoryBytes, int64(4*len(testPayload)))
	c.second.RemoveCamera(unwatchedCamera)
	assert.Zero(t, c.second.Statistics().MemoryBytes)
}

func TestLargeExtentIsSentAtTheEndOfItsBatch(t *testing.T) {
	c := newTestCluster(t)
	c.first.memory.limitBytes = 100 * minExtentBytes
	large := newDelivery(unwatchedCamera, 0, true)
	large.Payload = make([]byte, minExtentBytes)
	require.NoError(t, c.first.Submit(c.now, 1, large))
	c.submitUnwatched(t, 1, 3)
	c.first.SendExtent(c.now, unwatchedCamera)
	c.first.applyEffects()
	c.deliverMessages()
	assert.Equal(t, 1, c.extentCount)
	assert.Equal(t, []uint32{0, 1, 2}, c.first.published)
}
