package replication

import (
	"slices"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"example.com/fieldcam/internal/cluster/mesh"
	"example.com/fieldcam/internal/media"
	"example.com/fieldcam/internal/store"
)

func TestOwnerStoresAndPublishesOnlyWhatTheReplicaAccepted(t *testing.T) {
	c := newTestCluster(t)
	c.submitLive(t, 10, 12)
	require.NoError(t, c.first.Submit(c.now, 1, newDelivery(watchedCamera, 9, false)))
	assert.Empty(t, c.first.published)
	assert.Empty(t, c.first.appended)

	c.deliverMessages()
	assert.Equal(t, []uint32{10, 11}, c.first.published)
	c.second.commitAppended(nil)
	c.deliverMessages()
	assert.Empty(t, c.first.durable)
	c.first.commitAppended(nil)
	assert.Equal(t, media.SequenceSet{newRange(9, 12)}, c.first.durable)
}

func TestSealOnTheReplicaStopsTheOwner(t *testing.T) {
	c := newTestCluster(t)
	c.second.ApplyRecord(c.now, newRecord(watchedCamera, 2, c.second, c.third), true)
	c.submitLive(t, 0, 2)
	c.runFor(time.Second)
	assert.Empty(t, c.first.published)
	assert.Empty(t, slices.Concat(c.first.appended, c.second.appended))
	assert.Empty(t, c.second.accepted)
	assert.Contains(t, c.second.peerEpochs, media.Epoch(1), "the owner is told of the later record")
}

func TestWaitingOwnerNeitherSendsNorPublishesQueuedFrames(t *testing.T) {
	c := newTestCluster(t)
	c.first.ApplyRecord(c.now, newRecord(watchedCamera, 2, c.first, c.second), true)
	c.second.ApplyRecord(c.now, newRecord(watchedCamera, 2, c.first, c.second), false)
	c.submitLive(t, 0, 2)
	c.runFor(time.Second)
	assert.Zero(t, c.sentFrameCount)
	assert.Empty(t, c.first.published)
	assert.Empty(t, slices.Concat(c.first.appended, c.second.appended))
}

func TestLostLiveFrameIsSentAgain(t *testing.T) {
	c := newTestCluster(t)
	c.submitLive(t, 0, 3)
	c.inFlight = slices.Delete(c.inFlight, 1, 2)
	c.runFor(2 * probeTimeout)
	assert.Equal(t, []uint32{0, 1, 2}, c.first.published)
	assert.Equal(t, 5, c.sentFrameCount)
}

func TestSlowReplicaCausesNoRetransmission(t *testing.T) {
	c := newTestCluster(t)
	c.submitLive(t, 0, 3)
	for range 5 {
		c.now = c.now.Add(probeTimeout)
		c.first.Tick(c.now)
		c.first.applyEffects()
	}
	c.deliverMessages()
	assert.Equal(t, []uint32{0, 1, 2}, c.first.published)
	assert.Equal(t, 3, c.sentFrameCount)
}

func TestFrameThatAMemberDoesNotStoreIsPublishedAndDropped(t *testing.T) {
	for name, fail := range map[string]func(*testCluster){
		"owner is full":        func(c *testCluster) { c.first.appendErr = store.ErrFull },
		"replica is full":      func(c *testCluster) { c.second.appendErr = store.ErrFull },
		"owner's sync fails":   func(c *testCluster) { c.deliverMessages(); c.first.commitAppended(syscall.EIO) },
		"replica's sync fails": func(c *testCluster) { c.deliverMessages(); c.second.commitAppended(syscall.EIO) },
	} {
		t.Run(name, func(t *testing.T) {
			c := newTestCluster(t)
			c.submitLive(t, 0, 2)
			fail(c)
			c.deliverMessages()
			c.first.commitAppended(nil)
			c.second.commitAppended(nil)
			c.runFor(2 * settleInterval)
			assert.Equal(t, []uint32{0, 1}, c.first.published)
			assert.Empty(t, c.first.durable)
			assert.Equal(t, media.SequenceSet{newRange(0, 2)}, c.first.dropped)
		})
	}
}

func TestBackfillPausesAfterAStoreDropsAFrame(t *testing.T) {
	c := newTestCluster(t)
	c.second.appendErr = store.ErrBusy
	c.submitLive(t, 0, 1)
	c.runFor(backfillPause / 2)
	assert.False(t, c.first.AcceptsBackfill(c.now, watchedCamera))
	c.runFor(backfillPause)
	assert.True(t, c.first.AcceptsBackfill(c.now, watchedCamera))
}

func TestPromotedReplicaPublishesTheGOPAndTheRecentTailBeforeIt(t *testing.T) {
	c := newTestCluster(t)
	for counter := range uint32(12) {
		c.submitLive(t, counter, counter+1)
		c.runFor(600 * time.Millisecond)
	}
	c.applyPair(2, c.second, c.third)
	assert.False(t, c.third.Status(watchedCamera).IsSynchronized)
	c.deliverMessages()
	assert.True(t, c.third.Status(watchedCamera).IsSynchronized)
	assert.Equal(t, []uint32{8, 9, 10, 11}, c.second.published)

	c.second.commitAppended(nil)
	assert.Empty(t, c.second.durable, "the copy on the former owner does not count")
	require.NoError(t, c.second.Submit(c.now, 2, newDelivery(watchedCamera, 11, false)))
	c.deliverMessages()
	c.second.commitAppended(nil)
	c.third.commitAppended(nil)
	c.deliverMessages()
	assert.Equal(t, media.SequenceSet{newRange(11, 12)}, c.second.durable)
}

func TestHistoryOfAnUnwatchedCameraKeepsAShorterTail(t *testing.T) {
	var h history
	for counter := range uint32(12) {
		frame := liveFrame{Delivery: newDelivery(unwatchedCamera, counter, true), receivedAt: media.Instant(time.Duration(counter) * 100 * time.Millisecond)}
		h.pushFrame(retainedFrame{liveFrame: frame}, true, false)
	}
	var counters []uint32
	for _, frame := range h.frames.Items() {
		counters = append(counters, frame.Sequence.Counter())
	}
	assert.Equal(t, []uint32{8, 9, 10, 11}, counters)
}

func TestOwnerKeepsUnacceptedFramesForItsNextReplica(t *testing.T) {
	c := newTestCluster(t)
	c.submitLive(t, 0, 3)
	c.inFlight = nil
	c.applyPair(2, c.first, c.third)
	c.deliverMessages()
	assert.Equal(t, []uint32{0, 1, 2}, c.first.published)
}

func TestSheddingOrderIsBackfillThenUnwatchedThenWatched(t *testing.T) {
	c := newTestCluster(t)
	var order []string
	counter := uint32(1000)
	for ; len(order) < 3; counter++ {
		for name, delivery := range map[string]media.Delivery{
			"backfill":  newDelivery(watchedCamera, counter-1000, false),
			"unwatched": newDelivery(unwatchedCamera, counter, true),
			"watched":   newDelivery(watchedCamera, counter, true),
		} {
			if err := c.first.Submit(c.now, 1, delivery); err != nil && !slices.Contains(order, name) {
				require.ErrorIs(t, err, ErrOverloaded)
				order = append(order, name)
			}
		}
		require.LessOrEqual(t, c.first.Statistics().MemoryBytes, int64(testMemoryBytes))
	}
	assert.Equal(t, []string{"backfill", "unwatched", "watched"}, order)

	c.deliverMessages()
	c.first.published = nil
	c.submitLive(t, 1999, 2002)
	c.deliverMessages()
	assert.Equal(t, []uint32{2000, 2001}, c.first.published, "a delta frame after a gap is undecodable")
}

func TestFillingQueueHoldsBackUnwatchedCamerasFirst(t *testing.T) {
	c := newTestCluster(t)
	c.congestedKinds = []mesh.Kind{mesh.KindReplication, mesh.KindBackfill}
	require.NoError(t, c.first.Submit(c.now, 1, newDelivery(unwatchedCamera, 20, true)))
	c.submitLive(t, 10, 11)
	c.runFor(time.Second)
	assert.Equal(t, []uint32{10}, c.first.published)
	assert.False(t, c.first.AcceptsBackfill(c.now, watchedCamera))

	c.congestedKinds = nil
	c.runFor(sweepInterval)
	assert.Equal(t, []uint32{10, 20}, c.first.published)
}

func TestLostCommitReportIsRepeated(t *testing.T) {
	c := newTestCluster(t)
	c.submitLive(t, 0, 2)
	c.deliverMessages()
	c.first.commitAppended(nil)
	c.second.commitAppended(nil)
	c.inFlight = nil
	c.runFor(2 * reportTimeout)
	assert.Equal(t, media.SequenceSet{newRange(0, 2)}, c.first.durable)
	assert.Equal(t, 2, c.sentFrameCount)
}

func TestNewViewerDoesNotWaitForFramesOnTheBatchedLane(t *testing.T) {
	c := newTestCluster(t)
	require.NoError(t, c.first.Submit(c.now, 1, newDelivery(unwatchedCamera, 0, true)))
	delayed := c.inFlight
	c.inFlight = nil
	c.first.SetDemand(c.now, unwatchedCamera, media.DemandWatched)
	require.NoError(t, c.first.Submit(c.now, 1, newDelivery(unwatchedCamera, 1, true)))
	c.inFlight = append(c.inFlight, delayed...)
	c.deliverMessages()
	assert.Equal(t, []uint32{0, 1}, c.first.published)
	assert.Len(t, c.second.appended, 2)
}

func TestFrameOfAWithheldTimeIsNotAccepted(t *testing.T) {
	c := newTestCluster(t)
	withholding := newRecord(watchedCamera, 1, c.first, c.second)
	withholding.Withheld = []media.TimeRange{{Start: 10, End: 20}}
	c.first.ApplyRecord(c.now, withholding, false)
	for _, isLive := range []bool{false, true} {
		delivery := newDelivery(watchedCamera, 0, isLive)
		delivery.CaptureTime = 10
		assert.ErrorIs(t, c.first.Submit(c.now, 1, delivery), ErrWithheld)
		delivery.CaptureTime = 9
		assert.NoError(t, c.first.Submit(c.now, 1, delivery))
	}
}

func TestPromotedReplicaKeepsTheSourceDelay(t *testing.T) {
	c := newTestCluster(t)
	delivery := newDelivery(watchedCamera, 0, true)
	delivery.SourceDelay = media.NewSourceDelay(time.Second)
	require.NoError(t, c.first.Submit(c.now, 1, delivery))
	c.deliverMessages()
	c.applyPair(2, c.second, c.third)
	c.deliverMessages()
	assert.Equal(t, []media.SourceDelay{delivery.SourceDelay}, c.second.sourceDelays)
}
