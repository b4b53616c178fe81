package live_test

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"

	"example.com/fieldcam/client"
	"example.com/fieldcam/internal/fanout/fanouttest"
	"example.com/fieldcam/internal/media"
)

func TestViewerLeavesFailedNodeWithoutGap(t *testing.T) {
	faults := map[string]func(*fixture){
		"killed":             func(f *fixture) { f.listeners["localhost:1"].cancel() },
		"paused":             func(f *fixture) { f.listeners["localhost:1"].paused.Store(true) },
		"isolated":           func(f *fixture) { f.SetLinks(fanouttest.LinkDown, 1, 2, 3) },
		"degraded":           func(f *fixture) { f.IsDegraded[1].Store(true) },
		"cut off from owner": func(f *fixture) { f.SetLinks(fanouttest.LinkDown, 1, 3) },
	}
	for name, injectFault := range faults {
		// The second time is just before a keyframe.
		for _, faultTime := range []time.Duration{time.Second, 1950 * time.Millisecond} {
			t.Run(fmt.Sprint(name, " at ", faultTime), func(t *testing.T) {
				runFixture(t, func(t *testing.T, f *fixture) {
					f.startCamera(1)
					viewer := f.newViewer(lanKbps)
					feed := viewer.openFeed(1)
					time.Sleep(faultTime)
					injectFault(f)
					time.Sleep(2 * time.Second)
					statistics := feed.takeStatistics()
					t.Log("peak picture age:", statistics.peakPictureAge)
					assert.Zero(t, statistics.gapCount)
					assert.Less(t, statistics.peakPictureAge, 700*time.Millisecond)
					assert.EqualValues(t, 2, viewer.connectCount.Load())
				})
			})
		}
	}
}

func TestViewerReconnectsAfterOutageAndReportsGap(t *testing.T) {
	runFixture(t, func(t *testing.T, f *fixture) {
		f.startCamera(1)
		viewer := f.newViewer(lanKbps)
		feed := viewer.openFeed(1)
		time.Sleep(time.Second)
		viewer.link.kbps.Store(0)
		time.Sleep(30 * time.Second)
		assert.Error(t, viewer.Err())
		assert.Equal(t, client.MarkDegraded, feed.Mark())
		assert.Zero(t, f.GetMetric(1, "subscriptions"), "the node has closed the stalled connection")
		viewer.link.kbps.Store(lanKbps)
		time.Sleep(2 * time.Second)
		assert.NoError(t, viewer.Err())
		assert.Equal(t, client.MarkLive, feed.Mark())
		assert.Equal(t, 1, feed.takeStatistics().gapCount)
	})
}

func TestMarkFollowsPictureAge(t *testing.T) {
	runFixture(t, func(t *testing.T, f *fixture) {
		f.SetRoute(1, 1, 3)
		f.Hubs[3].SetConnected(1, true)
		viewer := f.newViewer(lanKbps)
		feed := viewer.openFeed(1)
		time.Sleep(time.Second)
		assert.Equal(t, client.MarkDegraded, feed.Mark(), "before the first frame")

		f.PublishFrames(1, 1, 3, 0, 1)
		time.Sleep(time.Second)
		assert.Equal(t, client.MarkLive, feed.Mark())

		position, late := fanouttest.NewDelivery(1, 1), fanouttest.NewDelivery(1, 2)
		position.Track, late.EarliestCapture = client.TrackPosition, late.EarliestCapture.Add(-990*time.Millisecond)
		f.Hubs[3].Publish(1, position)
		time.Sleep(200 * time.Millisecond)
		assert.Equal(t, client.MarkDegraded, feed.Mark(), "a position is not a picture")
		f.Hubs[3].Publish(1, late)
		time.Sleep(10 * time.Millisecond)
		assert.Equal(t, client.MarkDegraded, feed.Mark(), "a frame that arrives late")

		f.Hubs[3].SetConnected(1, false)
		time.Sleep(time.Minute)
		assert.Equal(t, client.MarkOffline, feed.Mark())
		assert.Equal(t, 3, feed.takeStatistics().frameCount)
		assert.EqualValues(t, 1, viewer.connectCount.Load(), "heartbeats keep an idle connection open")
	})
}

func TestMarkAllowsForTheSourceDelay(t *testing.T) {
	runFixture(t, func(t *testing.T, f *fixture) {
		f.SetRoute(1, 1, 3)
		f.Hubs[3].SetConnected(1, true)
		feed := f.newViewer(lanKbps).openFeed(1)
		time.Sleep(time.Second)
		for index, test := range []struct {
			sourceDelay  media.SourceDelay
			liveDuration time.Duration
		}{
			{0, 1100 * time.Millisecond},
			{media.NewSourceDelay(800 * time.Millisecond), 600 * time.Millisecond},
			{media.NewSourceDelay(0), 1400 * time.Millisecond},
			{0, 1100 * time.Millisecond},
		} {
			delivery := fanouttest.NewDelivery(1, index)
			delivery.SourceDelay = test.sourceDelay
			f.Hubs[3].Publish(1, delivery)
			time.Sleep(test.liveDuration - 10*time.Millisecond)
			assert.Equal(t, client.MarkLive, feed.Mark(), "frame %d", index)
			time.Sleep(20 * time.Millisecond)
			assert.Equal(t, client.MarkDegraded, feed.Mark(), "frame %d", index)
			feed.mutex.Lock()
			assert.Equal(t, 1400*time.Millisecond-test.liveDuration, feed.last.SourceDelay)
			feed.mutex.Unlock()
		}
	})
}

func TestViewerLeavesANodeWithoutQuorumOnlyForANodeWithOne(t *testing.T) {
	runFixture(t, func(t *testing.T, f *fixture) {
		f.startCamera(1)
		viewer := f.newViewer(lanKbps)
		feed := viewer.openFeed(1)
		time.Sleep(time.Second)
		f.SetLinks(fanouttest.LinkDown, 3, 1, 2)
		for node := range f.lacksQuorum {
			f.lacksQuorum[node].Store(true)
		}
		time.Sleep(30 * time.Second)
		assert.EqualValues(t, 1, viewer.connectCount.Load(), "no node has a quorum")

		f.lacksQuorum[3].Store(false)
		f.SetLinks(fanouttest.LinkUp, 3, 1, 2)
		time.Sleep(5 * time.Second)
		assert.EqualValues(t, 2, viewer.connectCount.Load())
		assert.EqualValues(t, 1, f.GetMetric(3, "subscriptions"))
		assert.Equal(t, client.MarkLive, feed.Mark())
	})
}
