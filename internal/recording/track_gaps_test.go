package recording

import (
	"os"
	"path/filepath"
	"slices"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"example.com/fieldcam/internal/media"
	"example.com/fieldcam/internal/recording/export"
	"example.com/fieldcam/internal/recording/footage"
	"example.com/fieldcam/internal/store"
	"example.com/fieldcam/internal/store/storetest"
)

// newAudioFrames returns the frames [start, end) of stream's audio series as G.711 packets of one frame interval.
func newAudioFrames(stream storetest.Stream, start, end int) []media.Frame {
	frames := stream.WithSeries(media.SeriesAudio).Frames(start, end)
	for i := range frames {
		frames[i].Payload = media.AudioPacket{Codec: media.CodecALaw, ChannelCount: 1, SampleRate: 8000, Data: make([]byte, 800)}.Append(nil)
	}
	return frames
}

// exportCamera returns the manifest's entry for camera 1.
func (c *testCluster) exportCamera(index int, times media.TimeRange) export.CameraEntry {
	file, err := os.Create(filepath.Join(c.t.TempDir(), "export.zip"))
	require.NoError(c.t, err)
	defer file.Close()
	require.NoError(c.t, c.nodes[index].Export(c.t.Context(), file, export.Request{Cameras: []export.Camera{{ID: 1}}, Range: times}))
	manifest, err := export.Verify(file.Name(), nil)
	require.NoError(c.t, err)
	return manifest.Cameras[0]
}

func TestMissingAudioIsAGapInReplayAndManifest(t *testing.T) {
	t.Parallel()
	c := startCluster(t, 4, Config{})
	stream := storetest.NewStream(1)
	times := stream.Times(10, 90)
	requireAudioGap := func(expected footage.State) {
		t.Helper()
		_, gaps := c.collectReplay(0, times)
		require.Empty(t, gaps)
		entry := c.exportCamera(0, times)
		require.Len(t, entry.Gaps, 1)
		require.Equal(t, media.TrackAudio, entry.Gaps[0].Track)
		require.EqualValues(t, expected, entry.Gaps[0].State)
		require.True(t, entry.Gaps[0].Contains(stream.Time(40)) && entry.Gaps[0].Contains(stream.Time(59)), "gap: %v", entry.Gaps[0])
		require.Equal(t, expected == footage.StateNotUploaded, entry.PendingBackfill)
		_, gaps = c.collectReplay(0, times, media.SeriesMain, media.SeriesAudio)
		require.Equal(t, []footage.Interval{{TimeRange: entry.Gaps[0].TimeRange, State: expected}}, gaps)
	}
	c.storeFrames(addParameterSets(stream.Frames(0, 100)), 0, 1)
	require.Empty(t, c.exportCamera(0, times).Gaps, "a camera without audio lacks none")

	c.storeFrames(slices.Concat(newAudioFrames(stream, 0, 40), newAudioFrames(stream, 60, 100)), 0, 1)
	requireAudioGap(footage.StateNotUploaded)
	c.storeFrames(newAudioFrames(stream, 40, 60), 2, 3)
	require.Empty(t, c.exportCamera(0, times).Gaps)

	c.waitForRepair()
	c.stopNode(2)
	c.stopNode(3)
	requireAudioGap(footage.StateUnavailable)
	c.restartNode(2, vfs.NewMem())
	c.restartNode(3, vfs.NewMem())
	c.waitForRepair()
	requireAudioGap(footage.StateLost)
}

func TestShortTimeWithoutAudioIsAGapOnlyIfAPacketIsMissing(t *testing.T) {
	stream := storetest.NewStream(1)
	c := footage.Evidence{IsComplete: true, IsExhaustive: true, Backlog: footage.Backlog{ReportedAt: stream.Time(1000)}}
	for i, frame := range newAudioFrames(stream, 0, 49) {
		if frame.CaptureTime = stream.Start.Add(time.Duration(i+1) * 20 * time.Millisecond); i != 24 {
			c.Readable = c.Readable.Add(store.NewSpan(&frame))
		}
	}
	gaps := c.ListTrackGaps(stream.Times(0, 10), media.SeriesByPriority[:])
	require.Len(t, gaps, 1)
	require.True(t, gaps[0].Contains(stream.Time(5)), "gap: %v", gaps[0])
}
