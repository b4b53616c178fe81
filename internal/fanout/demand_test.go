package fanout_test

import (
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/assert"

	"example.com/fieldcam/internal/fanout"
	"example.com/fieldcam/internal/fanout/fanouttest"
	"example.com/fieldcam/internal/media"
)

func TestOwnerLearnsDemandAtOnce(t *testing.T) {
	fanouttest.Run(t, 1<<24, func(t *testing.T, c *fanouttest.Cluster) {
		c.SetRoute(1, 1, 3)
		assertDemand := func(expected media.Demand) {
			t.Helper()
			synctest.Wait()
			assert.Equal(t, expected, c.Hubs[3].Demand(1))
		}
		c.Hubs[3].SetAlerted([]media.CameraID{2, 1})
		assertDemand(media.DemandWatched)
		c.Hubs[3].SetAlerted([]media.CameraID{2})
		assertDemand(0)
		viewer := c.Hubs[1].NewViewer(func() {})
		viewer.AddSubscription(media.Now(), 1, fanout.Subscription{Camera: 1})
		assertDemand(media.DemandWatched | media.DemandMainOnly)
		viewer.SetOptions(media.Now(), 1, fanout.Options{FurtherSeries: media.AllSeries, IsDecoderLimited: true})
		assertDemand(media.DemandWatched | media.DemandEitherRate | media.DemandLow)
		viewer.Close()
		time.Sleep(6 * time.Second)
		assertDemand(0)
	})
}

func TestDeletedCameraIsForgotten(t *testing.T) {
	fanouttest.Run(t, 1<<24, func(t *testing.T, c *fanouttest.Cluster) {
		c.PublishFrames(1, 1, 3, 0, 10)
		c.Hubs[3].SetMembers(2, 1, 3, 0, 0)
		c.Hubs[3].RemoveCamera(1)
		time.Sleep(time.Second)
		assert.Zero(t, c.GetMetric(3, "cache_bytes"))
		assert.Equal(t, 1, c.Hubs[3].StreamCount())
	})
}

func TestDamagedPicturesAreReportedAsGap(t *testing.T) {
	fanouttest.Run(t, 1<<24, func(t *testing.T, c *fanouttest.Cluster) {
		viewer := c.Hubs[3].NewViewer(func() {})
		viewer.AddSubscription(media.Now(), 1, fanout.Subscription{Camera: 1})
		var gapLengths []uint64
		for index := range fanouttest.GOPLength + 1 {
			delivery := fanouttest.NewDelivery(1, index)
			if index >= 2 && !delivery.IsKeyframe() {
				delivery.Flags |= media.FlagDamaged
			}
			c.Hubs[3].Publish(1, delivery)
			if item, found := viewer.TakeItem(media.Now()); found {
				gapLengths = append(gapLengths, item.Gap.Len())
			}
		}
		assert.Equal(t, []uint64{0, 0, fanouttest.GOPLength - 2}, gapLengths)
	})
}
