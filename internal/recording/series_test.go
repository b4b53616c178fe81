package recording

import (
	"slices"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"example.com/fieldcam/internal/media"
	"example.com/fieldcam/internal/recording/footage"
	"example.com/fieldcam/internal/recording/retention"
	"example.com/fieldcam/internal/store/storetest"
)

func selectFrames(frames []media.Frame, series media.Series) []media.Frame {
	return slices.DeleteFunc(slices.Clone(frames), func(frame media.Frame) bool { return frame.Sequence.Series() != series })
}

func TestReplayGivesFurtherSeriesOnlyOnRequest(t *testing.T) {
	t.Parallel()
	c := startCluster(t, 3, Config{})
	main := storetest.NewStream(1)
	low, audio, times := main.WithSeries(media.SeriesLow), main.WithSeries(media.SeriesAudio), main.Times(13, 95)
	c.storeFrames(slices.Concat(main.Frames(0, 33), main.Frames(35, 37), main.Frames(60, 100), low.Frames(0, 100),
		audio.Frames(0, 100)), 0, 1)
	expectedMain := slices.Concat(main.Frames(10, 33), main.Frames(35, 37), main.Frames(60, 95))

	frames, gaps := c.collectReplay(2, times)
	require.Equal(t, expectedMain, frames)
	require.Len(t, footage.ListTimes(gaps, footage.StateNotUploaded), 2)

	frames, gaps = c.collectReplay(2, times, media.SeriesMain, media.SeriesLow, media.SeriesAudio)
	require.Equal(t, expectedMain, selectFrames(frames, media.SeriesMain))
	require.Equal(t, low.Frames(30, 60), selectFrames(frames, media.SeriesLow))
	require.Equal(t, audio.Frames(13, 95), selectFrames(frames, media.SeriesAudio))
	require.True(t, slices.IsSortedFunc(frames, func(a, b media.Frame) int { return int(a.CaptureTime - b.CaptureTime) }))
	require.Len(t, footage.ListTimes(gaps, footage.StateLowRate), 2)

	frames, _ = c.collectReplay(2, times, media.SeriesLow)
	require.Equal(t, low.Frames(10, 95), frames)
}

func TestHoldsAndRepairCoverEverySeries(t *testing.T) {
	t.Parallel()
	c := startCluster(t, 3, Config{})
	main := storetest.NewStream(1)
	low, audio, event := main.WithSeries(media.SeriesLow), main.WithSeries(media.SeriesAudio), main.WithSeries(media.SeriesEvent)
	lowFrames := low.Frames(0, 150)
	for i := 21; i < 100; i++ {
		lowFrames[i].Flags = 0
	}
	c.storeFrames(slices.Concat(main.Frames(0, 150), lowFrames, audio.Frames(0, 150), event.Frames(0, 150)), 0, 1)
	_, err := c.nodes[0].AddHold(t.Context(), retention.Hold{CaseNumber: "1", Cameras: []media.CameraID{1}, TimeRange: main.Times(67, 85)})
	require.NoError(t, err)
	require.NoError(t, c.nodes[0].SetRetention(t.Context(), retention.Rule{Group: "odd", Period: time.Hour}))
	streams := []storetest.Stream{main, low, audio, event}
	require.Len(t, streams, media.SeriesCount)
	for _, stream := range streams {
		c.waitUntil("footage after the hold is deleted", func() bool {
			return c.countCopies(stream, 120, 150)[1] == 0
		})
	}
	c.stopNode(0)
	c.restartNode(0, vfs.NewMem())
	c.waitForRepair()
	for _, stream := range streams {
		require.Equal(t, 2, c.countCopies(stream, 67, 85)[0])
	}
	require.Equal(t, 2, c.countCopies(low, 20, 85)[0], "low-rate video is kept from its own keyframe")
}
