package live_test

import (
	"fmt"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"

	"example.com/fieldcam/client"
	"example.com/fieldcam/internal/fanout/fanouttest"
	"example.com/fieldcam/internal/media"
)

var furtherTracks = []client.Track{client.TrackLowVideo, client.TrackAudio}

// trackCamera adds 250 kbit/s of low-rate video, which it sends on demand from the start of its GOP, and
// 32 kbit/s of audio to the main video.
type trackCamera struct{ isMainStalled, isLowFailed atomic.Bool }

func newTrackDelivery(camera media.CameraID, track media.Track, index, size int, isKeyframe bool) media.Delivery {
	delivery := fanouttest.NewDelivery(camera, index)
	delivery.Track = track
	delivery.Sequence += track.Series().Sequences().Start
	delivery.CaptureTime = media.NewTimestamp(time.Now())
	delivery.Payload = make([]byte, size)
	if delivery.Flags = 0; isKeyframe {
		delivery.Flags = media.FlagKeyframe
	}
	return delivery
}

func (f *fixture) startTrackCamera(camera media.CameraID) *trackCamera {
	const lowDeltaSize, audioSize = 1700, 266
	c, owner := &trackCamera{}, f.Hubs[3]
	f.SetRoute(camera, 1, 3)
	owner.SetConnected(camera, true)
	go func() {
		var unsentLow []media.Delivery
		var sendsMain bool
		for index := 0; f.t.Context().Err() == nil; index++ {
			main := fanouttest.NewDelivery(camera, index)
			main.CaptureTime = media.NewTimestamp(time.Now())
			if sendsMain = !c.isMainStalled.Load() && (sendsMain || main.IsKeyframe()); sendsMain {
				owner.Publish(1, main)
			}
			if index%fanouttest.GOPLength == 14 {
				unsentLow = append(unsentLow[:0], newTrackDelivery(camera, media.TrackLowVideo, index/2, 8*lowDeltaSize, true))
			} else if index%2 == 0 {
				unsentLow = append(unsentLow, newTrackDelivery(camera, media.TrackLowVideo, index/2, lowDeltaSize, false))
			}
			if index%2 == 0 {
				owner.Publish(1, newTrackDelivery(camera, media.TrackAudio, index/2, audioSize, true))
			}
			for len(unsentLow) > 0 && !c.isLowFailed.Load() && (!sendsMain || owner.Demand(camera).Has(media.DemandLow)) {
				owner.Publish(1, unsentLow[0])
				unsentLow = unsentLow[1:]
			}
			time.Sleep(fanouttest.FrameInterval)
		}
	}()
	time.Sleep(700 * time.Millisecond) // Gives each camera its own GOP phase.
	return c
}

type screenStatistics struct {
	track          client.Track
	switchCount    int
	gapCounts      [media.SeriesCount]int
	peakPictureAge time.Duration
	peakAudioDelay time.Duration
}

// screen checks the order and gaps of each series, and that the displayed picture never moves back.
type screen struct {
	*client.Subscription
	mutex      sync.Mutex
	displayed  client.LiveFrame
	statistics screenStatistics
}

func (v *testViewer) openScreen(camera media.CameraID) *screen {
	s := &screen{displayed: client.LiveFrame{EarliestCapture: time.Now()}}
	var last media.SeriesSequences
	s.Subscription = v.Subscribe(camera, func(frame *client.LiveFrame) {
		s.mutex.Lock()
		defer s.mutex.Unlock()
		series := frame.Sequence.Series()
		if v.checkOrder(last[series], frame) {
			s.statistics.gapCounts[series]++
		}
		last.Advance(frame.Sequence)
		if frame.Track == client.TrackAudio {
			s.statistics.peakAudioDelay = max(s.statistics.peakAudioDelay, measureTransitTime(frame))
		}
		if frame.IsDisplayed {
			assert.GreaterOrEqual(v.t, frame.CaptureTime, s.displayed.CaptureTime)
			if frame.Track != s.displayed.Track {
				s.statistics.switchCount++
				assert.GreaterOrEqual(v.t, frame.CaptureTime.Sub(s.displayed.CaptureTime), 300*time.Millisecond, "the encoders' delays may differ")
			}
			s.statistics.peakPictureAge = max(s.statistics.peakPictureAge, measureTransitTime(&s.displayed))
			s.displayed = *frame
		}
	})
	return s
}

// takeStatistics returns the statistics since the last call.
func (s *screen) takeStatistics() screenStatistics {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	statistics := s.statistics
	statistics.track = s.displayed.Track
	statistics.peakPictureAge = max(statistics.peakPictureAge, measureTransitTime(&s.displayed))
	s.statistics = screenStatistics{}
	return statistics
}

// assertSwitches checks that s has stayed live since the last call, and reached track in switchCount switches.
func (s *screen) assertSwitches(t *testing.T, switchCount int, track client.Track) screenStatistics {
	t.Helper()
	statistics := s.takeStatistics()
	t.Logf("%+v", statistics)
	assert.Equal(t, track, statistics.track)
	assert.Equal(t, switchCount, statistics.switchCount)
	assert.Less(t, statistics.peakPictureAge, 1200*time.Millisecond)
	assert.Zero(t, statistics.gapCounts[media.SeriesAudio])
	return statistics
}

func TestViewerFollowsCameraToLowRateAndBackAcrossFailover(t *testing.T) {
	runFixture(t, func(t *testing.T, f *fixture) {
		camera := f.startTrackCamera(1)
		feed, mainOnlyFeed := f.newViewer(lanKbps, furtherTracks...).openScreen(1), f.newViewer(lanKbps).openFeed(1)
		time.Sleep(2 * time.Second)
		assert.Equal(t, media.DemandWatched|media.DemandEitherRate|media.DemandMainOnly, f.Hubs[3].Demand(1))
		camera.isMainStalled.Store(true)
		time.Sleep(5 * time.Second)
		assert.Positive(t, feed.assertSwitches(t, 1, client.TrackLowVideo).peakAudioDelay)
		assert.Equal(t, client.MarkLive, feed.Mark())
		assert.Equal(t, client.MarkDegraded, mainOnlyFeed.Mark())

		f.listeners["localhost:1"].cancel()
		time.Sleep(time.Second)
		assert.Zero(t, feed.assertSwitches(t, 0, client.TrackLowVideo).gapCounts)
		camera.isMainStalled.Store(false)
		time.Sleep(3 * time.Second)
		assert.Equal(t, 1, feed.assertSwitches(t, 1, client.TrackVideo).gapCounts[media.SeriesMain])
	})
}

func TestSlowDownlinkGetsLowRateWithoutFlappingAndAffectsNoOther(t *testing.T) {
	tests := []struct {
		kbps          int64
		delay         time.Duration
		mainFeedCount int
	}{
		{1600, 0, 0},
		{2000, 120 * time.Millisecond, 0},
		{4500, 40 * time.Millisecond, 1},
		{15_000, 120 * time.Millisecond, 4},
	}
	for _, test := range tests {
		t.Run(fmt.Sprint(test.kbps, " kbps, ", test.delay), func(t *testing.T) {
			t.Parallel()
			runFixture(t, func(t *testing.T, f *fixture) {
				var feeds []*screen
				for camera := range media.CameraID(4) {
					f.startTrackCamera(camera + 1)
				}
				viewer, otherFeed := f.newViewer(test.kbps, furtherTracks...), f.newViewer(lanKbps, furtherTracks...).openScreen(4)
				viewer.link.delay.Store(int64(test.delay))
				for camera := range media.CameraID(4) {
					feeds = append(feeds, viewer.openScreen(camera+1))
				}
				time.Sleep(4 * time.Second)
				for _, feed := range feeds {
					t.Logf("join: %+v", feed.takeStatistics())
				}
				time.Sleep(12 * time.Second)
				for _, feed := range feeds[:test.mainFeedCount] {
					feed.assertSwitches(t, 0, client.TrackVideo)
				}
				for _, feed := range feeds[test.mainFeedCount:] {
					feed.assertSwitches(t, 0, client.TrackLowVideo)
				}
				viewer.link.kbps.Store(20_000)
				time.Sleep(12 * time.Second)
				for _, feed := range feeds[test.mainFeedCount:] {
					feed.assertSwitches(t, 1, client.TrackVideo)
				}
				assert.Zero(t, otherFeed.assertSwitches(t, 0, client.TrackVideo).gapCounts)
				assert.False(t, f.Hubs[3].Demand(4).Has(media.DemandLow))
			})
		})
	}
}

func TestOnlyLastingSlowdownCausesLowRate(t *testing.T) {
	runFixture(t, func(t *testing.T, f *fixture) {
		f.startTrackCamera(1)
		viewer := f.newViewer(20_000, furtherTracks...)
		viewer.link.delay.Store(int64(50 * time.Millisecond))
		feed := viewer.openScreen(1)
		time.Sleep(3 * time.Second)
		feed.takeStatistics()
		viewer.link.kbps.Store(0)
		time.Sleep(300 * time.Millisecond)
		viewer.link.kbps.Store(20_000)
		time.Sleep(3 * time.Second)
		feed.assertSwitches(t, 0, client.TrackVideo)
		viewer.link.kbps.Store(800)
		time.Sleep(10 * time.Second)
		feed.assertSwitches(t, 1, client.TrackLowVideo)
	})
}

func TestLimitedDecoderGetsLowRateWhileCameraHasOne(t *testing.T) {
	runFixture(t, func(t *testing.T, f *fixture) {
		camera := f.startTrackCamera(1)
		feed := f.newViewer(lanKbps, furtherTracks...).openScreen(1)
		time.Sleep(time.Second)
		feed.SetDecoderLimited(true)
		time.Sleep(time.Second)
		feed.assertSwitches(t, 1, client.TrackLowVideo)
		camera.isLowFailed.Store(true)
		time.Sleep(3 * time.Second)
		feed.assertSwitches(t, 1, client.TrackVideo)
		camera.isLowFailed.Store(false)
		time.Sleep(time.Second)
		feed.assertSwitches(t, 1, client.TrackLowVideo)
		feed.SetDecoderLimited(false)
		time.Sleep(3 * time.Second)
		feed.assertSwitches(t, 1, client.TrackVideo)
	})
}
