package fanout_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/assert"

	"example.com/fieldcam/internal/fanout"
	"example.com/fieldcam/internal/fanout/fanouttest"
	"example.com/fieldcam/internal/media"
)

func TestLowRateContinuesFromTheLastMainPictureAtEveryPhaseOfItsGOP(t *testing.T) {
	const frameInterval, gopLength = 100 * time.Millisecond, 20
	for mainFrameCount := gopLength; mainFrameCount < 2*gopLength; mainFrameCount++ {
		fanouttest.Run(t, 1<<24, func(t *testing.T, c *fanouttest.Cluster) {
			publishFrame := func(track media.Track, index int) {
				delivery := fanouttest.NewDelivery(1, 0)
				delivery.Track, delivery.EarliestCapture = track, media.Now()
				delivery.Sequence = media.NewSequence(media.NewIncarnation(1, 0).WithSeries(track.Series()), uint32(index))
				if index%gopLength != 0 {
					delivery.Flags &^= media.FlagKeyframe
				}
				c.Hubs[3].Publish(1, delivery)
			}
			viewer := c.Hubs[3].NewViewer(func() {})
			viewer.AddSubscription(media.Now(), 1, fanout.Subscription{Camera: 1})
			viewer.SetOptions(media.Now(), 1, fanout.Options{FurtherSeries: media.AllSeries})
			var lowIndexes []int
			for index := range 3 * gopLength {
				if index < mainFrameCount {
					publishFrame(media.TrackVideo, index)
				}
				publishFrame(media.TrackLowVideo, index)
				for item, found := viewer.TakeItem(media.Now()); found; item, found = viewer.TakeItem(media.Now()) {
					if item.Frame.Track == media.TrackLowVideo {
						lowIndexes = append(lowIndexes, int(item.Frame.Sequence.Counter()))
					}
				}
				time.Sleep(frameInterval)
			}
			assert.Contains(t, lowIndexes, mainFrameCount)
		})
	}
}
