package live_test

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"

	"example.com/fieldcam/client"
)

func TestSlowViewerSkipsAndStaysConnected(t *testing.T) {
	for _, kbps := range []int64{500, 1000, 2000} {
		t.Run(fmt.Sprint(kbps, " kbps"), func(t *testing.T) {
			runFixture(t, func(t *testing.T, f *fixture) {
				f.startCamera(1)
				f.startCamera(2)
				viewer := f.newViewer(kbps)
				feeds := []*testFeed{viewer.openFeed(1), viewer.openFeed(2)}
				time.Sleep(30 * time.Second)
				for _, feed := range feeds {
					statistics := feed.takeStatistics()
					t.Logf("%d frames, peak picture age %v", statistics.frameCount, statistics.peakPictureAge)
					assert.Positive(t, statistics.gapCount)
					assert.Less(t, statistics.peakPictureAge, 4*time.Second)
				}
				assert.EqualValues(t, 1, viewer.connectCount.Load())
			})
		})
	}
}

func TestViewerAdaptsToChangingLinkAndAffectsNoOther(t *testing.T) {
	runFixture(t, func(t *testing.T, f *fixture) {
		f.startCamera(1)
		viewer := f.newViewer(lanKbps)
		feed, otherFeed := viewer.openFeed(1), f.newViewer(lanKbps).openFeed(1)
		time.Sleep(3 * time.Second)
		viewer.link.kbps.Store(500)
		time.Sleep(12 * time.Second)
		assert.Less(t, feed.takeStatistics().peakPictureAge, 4*time.Second)

		viewer.link.kbps.Store(lanKbps)
		time.Sleep(500 * time.Millisecond)
		feed.takeStatistics()
		time.Sleep(3 * time.Second)
		for _, statistics := range []feedStatistics{feed.takeStatistics(), otherFeed.takeStatistics()} {
			assert.Zero(t, statistics.gapCount)
			assert.Less(t, statistics.peakPictureAge, 50*time.Millisecond)
		}
		assert.EqualValues(t, 1, viewer.connectCount.Load())
	})
}

func TestSlowCallbackIsNotTakenForDeadNode(t *testing.T) {
	runFixture(t, func(t *testing.T, f *fixture) {
		f.startCamera(1)
		viewer := f.newViewer(lanKbps)
		viewer.Subscribe(1, func(frame *client.LiveFrame) {
			if frame.IsKeyframe() {
				time.Sleep(2100 * time.Millisecond)
			}
		})
		time.Sleep(20 * time.Second)
		assert.EqualValues(t, 1, viewer.connectCount.Load())
		assert.Positive(t, f.GetMetric(1, "gaps_total"))
	})
}

func TestViewerOnALongLinkKeepsTheMainVideoAndItsConnectionThroughARetransmission(t *testing.T) {
	runFixture(t, func(t *testing.T, f *fixture) {
		const roundTrip = 600 * time.Millisecond
		f.startTrackCamera(1)
		viewer := f.newViewer(6000, furtherTracks...)
		viewer.link.delay.Store(int64(roundTrip))
		feed := viewer.openScreen(1)
		time.Sleep(6 * time.Second)
		assert.Zero(t, feed.takeStatistics().switchCount)
		time.Sleep(10 * time.Second)
		assert.Less(t, feed.assertSwitches(t, 0, client.TrackVideo).peakPictureAge, roundTrip+200*time.Millisecond)
		f.listeners["localhost:1"].paused.Store(true)
		time.Sleep(2 * roundTrip)
		f.listeners["localhost:1"].paused.Store(false)
		time.Sleep(5 * time.Second)
		assert.EqualValues(t, 1, viewer.connectCount.Load())
	})
}
