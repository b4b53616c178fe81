package fanout_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/assert"

	"example.com/fieldcam/internal/fanout"
	"example.com/fieldcam/internal/fanout/fanouttest"
	"example.com/fieldcam/internal/media"
)

func TestViewerGetsOnlyTheCodecsThatItAccepts(t *testing.T) {
	const frameInterval, gopLength, noFrames = 100 * time.Millisecond, 10, media.TrackCount
	const h264, h265 = media.CodecH264, media.CodecH265
	// Each phase lasts three GOPs, and expectedTrack is that of the last of them.
	phases := []struct {
		main, low     media.VideoCodec
		expectedTrack media.Track
	}{
		{h265, h264, media.TrackLowVideo}, {h264, h264, media.TrackVideo}, {h265, h265, noFrames},
		{h265, h264, media.TrackLowVideo}, {h264, h265, media.TrackVideo}, {h265, h264, media.TrackLowVideo},
	}
	fanouttest.Run(t, 1<<24, func(t *testing.T, c *fanouttest.Cluster) {
		c.SetRoute(1, 1, 3)
		viewers := map[media.VideoCodecSet]*fanout.Viewer{0: nil, media.AllVideoCodecs: nil}
		for codecs := range viewers {
			viewers[codecs] = c.Hubs[1].NewViewer(func() {})
			viewers[codecs].AddSubscription(media.Now(), 1, fanout.Subscription{Camera: 1, Options: fanout.Options{FurtherSeries: media.AllSeries, Codecs: codecs}})
		}
		index := 0
		for phaseIndex, phase := range phases {
			var counts map[media.VideoCodecSet]map[media.Track]int
			for range 3 * gopLength {
				if index%gopLength == 0 {
					counts = map[media.VideoCodecSet]map[media.Track]int{0: {}, media.AllVideoCodecs: {}}
				}
				for track, codec := range map[media.Track]media.VideoCodec{media.TrackVideo: phase.main, media.TrackLowVideo: phase.low} {
					delivery := fanouttest.NewDelivery(1, 1)
					delivery.Track, delivery.Flags = track, codec.Flags()
					delivery.Sequence = media.NewSequence(media.NewIncarnation(1, 0).WithSeries(track.Series()), uint32(index))
					if index%gopLength == 0 {
						delivery.Flags |= media.FlagKeyframe
					}
					c.Hubs[3].Publish(1, delivery)
				}
				index++
				time.Sleep(frameInterval)
				for codecs, viewer := range viewers {
					for item, found := viewer.TakeItem(media.Now()); found; item, found = viewer.TakeItem(media.Now()) {
						assert.True(t, codecs.Contains(item.Frame.VideoCodec()), "phase %d", phaseIndex)
						assert.True(t, item.Gap.Len() == 0 || item.Frame.IsKeyframe(), "phase %d", phaseIndex)
						counts[codecs][item.Frame.Track]++
					}
				}
			}
			expected := map[media.Track]int{phase.expectedTrack: gopLength}
			delete(expected, noFrames)
			assert.Equal(t, expected, counts[0], "phase %d", phaseIndex)
			assert.Equal(t, map[media.Track]int{media.TrackVideo: gopLength}, counts[media.AllVideoCodecs], "phase %d", phaseIndex)
			assert.Equal(t, phase.main == h265, viewers[0].FindUnsupportedCodec(1) == "h265", "phase %d", phaseIndex)
			assert.Empty(t, viewers[media.AllVideoCodecs].FindUnsupportedCodec(1))
		}
	})
}
