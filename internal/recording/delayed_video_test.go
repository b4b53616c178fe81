package recording

import (
	"testing"

	"github.com/stretchr/testify/require"

	"example.com/fieldcam/internal/media"
	"example.com/fieldcam/internal/store/storetest"
)

func TestPositionThatOvertakesDelayedVideoMakesNoGap(t *testing.T) {
	stream := storetest.NewStream(1)
	frames := stream.Frames(0, 200)
	for index := range frames {
		if frames[index].Track == media.TrackPosition && index > 50 && index < 150 {
			frames[index].CaptureTime = stream.Time(index + 100)
		}
	}
	c := coverage{isComplete: true, isExhaustive: true, readable: collectSpans(frames)}
	require.Equal(t, []Interval{{stream.Times(10, 190), StateSaved}}, c.buildTimeline(stream.Times(10, 190)))
}
