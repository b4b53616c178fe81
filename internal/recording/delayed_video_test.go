package recording

import (
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"example.com/fieldcam/internal/media"
	"example.com/fieldcam/internal/recording/footage"
	"example.com/fieldcam/internal/recording/footage/footagetest"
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
	c := footage.Evidence{IsComplete: true, IsExhaustive: true, Readable: footagetest.CollectSpans(frames)}
	require.Equal(t, []footage.Interval{{TimeRange: stream.Times(10, 190), State: footage.StateSaved}}, c.BuildTimeline(stream.Times(10, 190)))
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

func TestReplayWithinAPauseWithPositionsStartsAtTheKeyframe(t *testing.T) {
	t.Parallel()
	stream, c := storetest.NewStream(1), startCluster(t, 1, Config{})
	// The positions 13 to 16 overtake picture 17, which is the last before a pause of 5 s.
	frames := stream.Frames(0, 30)
	for index := 13; index < len(frames); index++ {
		switch frame := &frames[index]; {
		case index < 17:
			frame.Track, frame.CaptureTime = media.TrackPosition, stream.Time(13+10*(index-12))
		case index == 17:
			frame.Track, frame.CaptureTime = media.TrackVideo, stream.Time(13)
		default:
			frame.CaptureTime = stream.Time(index + 45)
		}
	}
	c.storeFrames(frames, 0)
	replayed, _ := c.collectReplay(0, stream.Times(35, 200))
	require.Equal(t, frames[10].Sequence, replayed[0].Sequence)
	require.Equal(t, frames[10:], replayed)
}

func TestReplayWithinAnInputStallWithPositionsStartsAtTheKeyframe(t *testing.T) {
	t.Parallel()
	stream, c := storetest.NewStream(1), startCluster(t, 1, Config{})
	frames := stream.Frames(0, 30)
	// Each position is dated seconds after the delayed pictures around it. The last is after the requested period.
	for index, timeIndex := range map[int]int{12: 30, 13: 45, 15: 55} {
		frames[index].Track, frames[index].CaptureTime = media.TrackPosition, stream.Time(timeIndex)
	}
	frames[14].Track = media.TrackVideo
	c.storeFrames(frames, 0)
	replayed, _ := c.collectReplay(0, stream.Times(17, 35))
	isPosition := func(frame media.Frame) bool { return frame.Track == media.TrackPosition }
	require.Equal(t, frames[10].Sequence, replayed[0].Sequence)
	require.Equal(t, slices.DeleteFunc(slices.Clone(frames[10:]), isPosition), slices.DeleteFunc(replayed, isPosition))
}
