package fanout_test

import (
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"example.com/fieldcam/internal/fanout"
	"example.com/fieldcam/internal/fanout/fanouttest"
	"example.com/fieldcam/internal/media"
)

const (
	camera     = 7
	cacheBytes = 64 << 20
	first      = fanouttest.FirstSequence
)

func openViewer(hub *fanout.Hub, request fanout.Subscription) *fanout.Viewer {
	viewer := hub.NewViewer(func() {})
	request.Camera = camera
	viewer.AddSubscription(media.Now(), 1, request)
	synctest.Wait()
	return viewer
}

func takeItems(viewer *fanout.Viewer) (items []fanout.Item) {
	synctest.Wait()
	for item, found := viewer.TakeItem(media.Now()); found; item, found = viewer.TakeItem(media.Now()) {
		items = append(items, item)
	}
	return items
}

// requireFrames checks that viewer has exactly the frames with indexes [start, end), after a gap
// that starts at the index gapStart.
func requireFrames(t *testing.T, viewer *fanout.Viewer, gapStart, start, end int) []fanout.Item {
	t.Helper()
	items := takeItems(viewer)
	require.Equal(t, end-start, len(items), "frame count")
	for offset, item := range items {
		var expectedGap media.SequenceRange
		if offset == 0 && gapStart < start {
			expectedGap = media.SequenceRange{Start: first + media.Sequence(gapStart), End: first + media.Sequence(start)}
		}
		item.Frame.SetBuffer(nil)
		require.Equal(t, fanouttest.NewDelivery(camera, start+offset).Frame, item.Frame)
		require.Equal(t, expectedGap, item.Gap)
	}
	return items
}

func TestJoinStartsAtNewestKeyframe(t *testing.T) {
	fanouttest.Run(t, cacheBytes, func(t *testing.T, c *fanouttest.Cluster) {
		c.SetRoute(camera, 1, 1)
		c.PublishFrames(camera, 1, 1, 0, 70)
		for _, hub := range c.Hubs {
			requireFrames(t, openViewer(hub, fanout.Subscription{}), 60, 60, 70)
		}
	})
}

func TestJoinAfterAnEpochChangeSkipsTheOutdatedCache(t *testing.T) {
	fanouttest.Run(t, cacheBytes, func(t *testing.T, c *fanouttest.Cluster) {
		c.SetRoute(camera, 1, 1)
		c.PublishFrames(camera, 1, 1, 0, 10)
		openViewer(c.Hubs[2], fanout.Subscription{}).Close()
		c.SetLinks(fanouttest.LinkDown, 3, 1, 2)
		c.SetRoute(camera, 2, 3)
		c.PublishFrames(camera, 2, 3, 10, 70)
		// Node 1 has the first GOP as the former owner, and node 2 has it from its former viewer.
		viewers := []*fanout.Viewer{openViewer(c.Hubs[1], fanout.Subscription{}), openViewer(c.Hubs[2], fanout.Subscription{})}
		for _, viewer := range viewers {
			require.Empty(t, takeItems(viewer), "frames before the owner has answered")
		}
		c.SetLinks(fanouttest.LinkUp, 3, 1, 2)
		time.Sleep(500 * time.Millisecond)
		for _, viewer := range viewers {
			requireFrames(t, viewer, 60, 60, 70)
		}
	})
}

func TestGapEndsAtKeyframeAndCoversPositionFrames(t *testing.T) {
	fanouttest.Run(t, cacheBytes, func(t *testing.T, c *fanouttest.Cluster) {
		viewer := openViewer(c.Hubs[1], fanout.Subscription{})
		c.PublishFrames(camera, 1, 1, 0, 10)
		requireFrames(t, viewer, 0, 0, 10)
		position := fanouttest.NewDelivery(camera, 59)
		position.Track = media.TrackPosition
		c.Hubs[1].Publish(1, position)
		assert.Empty(t, takeItems(viewer))
		c.PublishFrames(camera, 1, 1, 60, 125)
		requireFrames(t, viewer, 10, 60, 125)
	})
}

func TestBackfillIsNotDelivered(t *testing.T) {
	fanouttest.Run(t, cacheBytes, func(t *testing.T, c *fanouttest.Cluster) {
		viewer := openViewer(c.Hubs[1], fanout.Subscription{})
		backfill := fanouttest.NewDelivery(camera, 0)
		backfill.Live = false
		c.Hubs[1].Publish(1, backfill)
		assert.Empty(t, takeItems(viewer))
	})
}

func TestLaggingViewerSkipsOnlyWhenKeyframeIsAhead(t *testing.T) {
	fanouttest.Run(t, cacheBytes, func(t *testing.T, c *fanouttest.Cluster) {
		viewer := openViewer(c.Hubs[1], fanout.Subscription{})
		c.PublishFrames(camera, 1, 1, 0, 5)
		requireFrames(t, viewer, 0, 0, 5)
		c.PublishFrames(camera, 1, 1, 5, 30)
		time.Sleep(1100 * time.Millisecond)
		requireFrames(t, viewer, 5, 5, 30)
		c.PublishFrames(camera, 1, 1, 30, 62)
		time.Sleep(1100 * time.Millisecond)
		requireFrames(t, viewer, 30, 60, 62)
		assert.Equal(t, 1.0, c.GetMetric(1, "gaps_total"))
	})
}

func TestKeyframesOfAllFeedsComeFirst(t *testing.T) {
	fanouttest.Run(t, cacheBytes, func(t *testing.T, c *fanouttest.Cluster) {
		viewer := c.Hubs[1].NewViewer(func() {})
		for id, after := range []media.Sequence{first, first, 0} {
			c.PublishFrames(media.CameraID(id), 1, 1, 0, 3)
			viewer.AddSubscription(media.Now(), uint32(id), fanout.Subscription{Camera: media.CameraID(id), After: media.SeriesSequences{after}})
		}
		var order []fanout.SubscriptionID
		for _, item := range takeItems(viewer) {
			order = append(order, item.Subscription)
		}
		assert.Equal(t, []fanout.SubscriptionID{2, 0, 1, 2, 0, 1, 2}, order)
	})
}

func TestResumeOnAnotherNodeCrossesGOPBoundary(t *testing.T) {
	fanouttest.Run(t, cacheBytes, func(t *testing.T, c *fanouttest.Cluster) {
		c.SetRoute(camera, 1, 1)
		openViewer(c.Hubs[2], fanout.Subscription{})
		time.Sleep(time.Minute)
		c.SetLinks(fanouttest.LinkDown, 2, 1, 3)
		c.PublishFrames(camera, 1, 1, 0, 70)
		time.Sleep(1900 * time.Millisecond)
		requireFrames(t, openViewer(c.Hubs[3], fanout.Subscription{Epoch: 1, After: media.SeriesSequences{first + 50}}), 51, 51, 70)
		time.Sleep(3 * time.Second)
		requireFrames(t, openViewer(c.Hubs[3], fanout.Subscription{Epoch: 1, After: media.SeriesSequences{first + 50}}), 51, 60, 70)
	})
}

func TestResumeFetchesOnlyTheFramesThatAViewerLacks(t *testing.T) {
	fanouttest.Run(t, cacheBytes, func(t *testing.T, c *fanouttest.Cluster) {
		c.SetRoute(camera, 1, 1)
		c.PublishFrames(camera, 1, 1, 0, 50)
		ahead := openViewer(c.Hubs[2], fanout.Subscription{Epoch: 1, After: media.SeriesSequences{first + 1000}})
		resumed := openViewer(c.Hubs[2], fanout.Subscription{Epoch: 1, After: media.SeriesSequences{first + 45}})
		requireFrames(t, resumed, 46, 46, 50)
		require.Less(t, c.GetByteCount(1, 2), 5*fanouttest.DeltaSize)

		requireFrames(t, openViewer(c.Hubs[2], fanout.Subscription{Epoch: 1, After: media.SeriesSequences{first + 40}}), 41, 41, 50)
		requireFrames(t, openViewer(c.Hubs[2], fanout.Subscription{}), 0, 0, 50)
		c.PublishFrames(camera, 1, 1, 50, 55)
		requireFrames(t, resumed, 50, 50, 55)
		require.Empty(t, takeItems(ahead))
	})
}

func TestResumeOnANodeWhoseLingerHasJustEndedHasNoGap(t *testing.T) {
	fanouttest.Run(t, cacheBytes, func(t *testing.T, c *fanouttest.Cluster) {
		c.SetRoute(camera, 1, 1)
		time.Sleep(50 * time.Millisecond)
		openViewer(c.Hubs[2], fanout.Subscription{}).Close()
		// Node 2 keeps no history now, and stays subscribed until its next Tick.
		time.Sleep(3050 * time.Millisecond)
		c.PublishFrames(camera, 1, 1, 0, 70)
		synctest.Wait()
		requireFrames(t, openViewer(c.Hubs[2], fanout.Subscription{Epoch: 1, After: media.SeriesSequences{first + 50}}), 51, 51, 70)
	})
}

func TestResumeWaitsUntilNodeKnowsViewersEpoch(t *testing.T) {
	fanouttest.Run(t, cacheBytes, func(t *testing.T, c *fanouttest.Cluster) {
		c.PublishFrames(camera, 1, 1, 0, 10)
		viewer := openViewer(c.Hubs[1], fanout.Subscription{Epoch: 2, After: media.SeriesSequences{first + 8}})
		assert.Empty(t, takeItems(viewer))
		c.SetRoute(camera, 2, 2)
		assert.Equal(t, media.Epoch(2), requireFrames(t, viewer, 9, 9, 10)[0].Epoch)
	})
}

func TestViewerNeedsOtherNodeOnlyIfOneWouldHelp(t *testing.T) {
	fanouttest.Run(t, cacheBytes, func(t *testing.T, c *fanouttest.Cluster) {
		c.SetRoute(camera, 1, 1)
		viewer, ownerViewer := openViewer(c.Hubs[2], fanout.Subscription{}), openViewer(c.Hubs[1], fanout.Subscription{})
		assert.False(t, viewer.NeedsOtherNode())
		c.SetLinks(fanouttest.LinkDown, 1, 2)
		time.Sleep(time.Second)
		assert.True(t, viewer.NeedsOtherNode(), "node 3 reaches the owner")
		assert.False(t, ownerViewer.NeedsOtherNode())
		c.SetLinks(fanouttest.LinkDown, 1, 3)
		time.Sleep(time.Second)
		assert.False(t, viewer.NeedsOtherNode(), "no node reaches the owner")
		assert.True(t, ownerViewer.NeedsOtherNode())
	})
}

func TestItemKeepsItsPayloadAfterTheCacheHasDroppedIt(t *testing.T) {
	fanouttest.Run(t, cacheBytes, func(t *testing.T, c *fanouttest.Cluster) {
		c.SetRoute(camera, 1, 1)
		c.PublishFrames(camera, 1, 1, 0, 1)
		frame := takeItems(openViewer(c.Hubs[2], fanout.Subscription{}))[0].Frame
		time.Sleep(2 * time.Minute)
		outdatedCopy := frame
		assert.NotPanics(t, frame.ReleasePayload)
		assert.Panics(t, outdatedCopy.RetainPayload, "the item had the last reference")
	})
}

func TestKeyframesOnlyViewerSkipsOtherFramesUntilTheOptionEnds(t *testing.T) {
	fanouttest.Run(t, cacheBytes, func(t *testing.T, c *fanouttest.Cluster) {
		c.PublishFrames(camera, 1, 1, 0, 10)
		viewer := openViewer(c.Hubs[1], fanout.Subscription{Options: fanout.Options{IsKeyframesOnly: true}})
		requireFrames(t, viewer, 0, 0, 1)
		c.PublishFrames(camera, 1, 1, 10, 65)
		requireFrames(t, viewer, 1, 60, 61)
		viewer.SetOptions(media.Now(), 1, fanout.Options{})
		requireFrames(t, viewer, 61, 61, 65)
	})
}
