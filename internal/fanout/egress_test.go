package fanout_test

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"example.com/fieldcam/internal/cluster/mesh/meshtest"
	"example.com/fieldcam/internal/fanout"
	"example.com/fieldcam/internal/fanout/fanouttest"
	"example.com/fieldcam/internal/media"
	"example.com/fieldcam/internal/shortage/egress"
)

func TestGuestsYieldToALaterViewerWithAnAccount(t *testing.T) {
	fanouttest.Run(t, cacheBytes, func(t *testing.T, c *fanouttest.Cluster) {
		hub, guest := c.Hubs[1], fanout.Subscription{IsGuest: true}
		guests := []*fanout.Viewer{openViewer(hub, guest), openViewer(hub, guest), openViewer(hub, guest)}
		replicateFrames(c, 1, 0, 70, 1)
		// The camera has no low rate, and one feed needs about 190 kB/s.
		limit := egress.Limit{Pace: 1e6, FullRateBudget: 520e3, LowRateBudget: 520e3}
		hub.DivideBandwidth(media.Now(), limit)
		dispatcher, lateGuest, resumingGuest := openViewer(hub, fanout.Subscription{}), openViewer(hub, guest), resumeAfter(65)
		resumingGuest.IsGuest = true
		resumed := openViewer(hub, resumingGuest)
		limit.FullRateBudget, limit.LowRateBudget = 600e3, 600e3
		time.Sleep(egress.Interval)
		hub.DivideBandwidth(media.Now(), limit)
		var levels []egress.Level
		for _, viewer := range append(guests, dispatcher, lateGuest, resumed) {
			levels = append(levels, max(viewer.GetLevel(1), egress.LevelLowRate))
		}
		const low, keyframes = egress.LevelLowRate, egress.LevelKeyframes
		assert.Equal(t, []egress.Level{low, keyframes, keyframes, low, egress.LevelRefused, keyframes}, levels)
		assert.Empty(t, takeItems(lateGuest))
		guests[0].Close()
		assert.Equal(t, egress.FeedCounts{TotalCount: 5, CameraCount: 1, CrowdCount: 1}, hub.CountFeeds())
	})
}

func TestFeedInSlowStartWaitsForTheLowRateAndThenTakesTheMainVideo(t *testing.T) {
	fanouttest.Run(t, cacheBytes, func(t *testing.T, c *fanouttest.Cluster) {
		replicateFrames(c, 1, 0, 10, 1)
		request := fanout.Subscription{Options: fanout.Options{FurtherSeries: media.NewSeriesSet(media.SeriesLow)}, SlowStartEnd: media.Now().Add(time.Second)}
		viewer := openViewer(c.Hubs[1], request)
		assert.Empty(t, takeItems(viewer))
		assert.True(t, c.Hubs[1].Demand(camera).Has(media.DemandLow))
		var tracks []media.Track
		for index := 10; index < 70; index++ {
			low := fanouttest.NewDelivery(camera, index-10)
			low.Track, low.Sequence = media.TrackLowVideo, low.Sequence+media.SeriesLow.Sequences().Start
			c.Hubs[1].Publish(1, low)
			replicateFrames(c, 1, index, index+1, 1)
			for _, item := range takeItems(viewer) {
				tracks = append(tracks, item.Frame.Track)
			}
		}
		// The low rate is 8 frames behind when the main keyframe comes.
		assert.Equal(t, slices.Concat(slices.Repeat([]media.Track{media.TrackLowVideo}, 42), slices.Repeat([]media.Track{media.TrackVideo}, 10)), tracks)
	})
}

func TestFeedInSlowStartGetsTheLastPictureOfACameraWithoutALowRate(t *testing.T) {
	fanouttest.Run(t, cacheBytes, func(t *testing.T, c *fanouttest.Cluster) {
		c.PublishFrames(camera, 1, 1, 0, 10)
		request := fanout.Subscription{Options: fanout.Options{FurtherSeries: media.NewSeriesSet(media.SeriesLow)}, SlowStartEnd: media.Now().Add(time.Second)}
		viewer := openViewer(c.Hubs[1], request)
		assert.Empty(t, takeItems(viewer))
		time.Sleep(501 * time.Millisecond)
		requireFrames(t, viewer, 0, 0, 10)
	})
}

func TestReturnToTheMainVideoSendsNoEarlierGOP(t *testing.T) {
	fanouttest.Run(t, cacheBytes, func(t *testing.T, c *fanouttest.Cluster) {
		options := fanout.Options{FurtherSeries: media.NewSeriesSet(media.SeriesLow), IsDecoderLimited: true}
		viewer := openViewer(c.Hubs[1], fanout.Subscription{Options: options})
		for index := range 60 {
			low := fanouttest.NewDelivery(camera, index)
			low.Track, low.Sequence = media.TrackLowVideo, low.Sequence+media.SeriesLow.Sequences().Start
			c.Hubs[1].Publish(1, low)
			c.PublishFrames(camera, 1, 1, index, index+1)
			takeItems(viewer)
			time.Sleep(fanouttest.FrameInterval / 2)
		}
		options.IsDecoderLimited = false
		viewer.SetOptions(media.Now(), 1, options)
		// This keyframe is newer than the last low-rate picture.
		c.PublishFrames(camera, 1, 1, 60, 61)
		requireFrames(t, viewer, 60, 60, 61)
	})
}

func BenchmarkDivideBandwidth(b *testing.B) {
	for _, feedCount := range []int{100, 10_000} {
		b.Run(fmt.Sprint(feedCount, " feeds"), func(b *testing.B) {
			hub, err := fanout.New(fanout.Config{Mesh: meshtest.New(b, 1).Meshes[0], CacheBytes: cacheBytes})
			require.NoError(b, err)
			for index := range feedCount {
				published := media.CameraID(1 + index%2*(index%100))
				hub.Publish(1, fanouttest.NewDelivery(published, 0))
				hub.NewViewer(func() {}).AddSubscription(media.Now(), 1, fanout.Subscription{Camera: published})
			}
			for b.Loop() {
				hub.DivideBandwidth(media.Now(), egress.Limit{Pace: 1e7, FullRateBudget: 8e6, LowRateBudget: 9e6})
			}
		})
	}
}
