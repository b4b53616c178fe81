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

func TestReplayHasThePositionsThatOvertookItsKeyframe(t *testing.T) {
	t.Parallel()
	stream, c := storetest.NewStream(1), startCluster(t, 1, Config{})
	frames := stream.Frames(0, 300)
	for index := range frames {
		if frames[index].Track == media.TrackPosition {
			frames[index].CaptureTime = stream.Time(index + 15)
		}
	}
	c.storeFrames(frames, 0)
	const keyframeIndex = 10 * storetest.GOPLength
	times := stream.Times(keyframeIndex+3, 400)
	var expected, actual []media.Sequence
	for index, frame := range frames {
		if index >= keyframeIndex || times.Contains(frame.CaptureTime) {
			expected = append(expected, frame.Sequence)
		}
	}
	for item, err := range c.nodes[0].Replay(t.Context(), 1, times) {
		require.NoError(t, err)
		if item.Gap == nil {
			actual = append(actual, item.Frame.Sequence)
		}
	}
	require.Equal(t, expected, actual)
}
