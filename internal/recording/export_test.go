package recording

import (
	"os"
	"path/filepath"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"example.com/fieldcam/internal/media"
	"example.com/fieldcam/internal/recording/export"
	"example.com/fieldcam/internal/recording/footage"
	"example.com/fieldcam/internal/store/storetest"
)

// addParameterSets overwrites the start of each keyframe with the headers of an SPS, a PPS and a slice.
func addParameterSets(frames []media.Frame) []media.Frame {
	for _, frame := range frames {
		if frame.IsKeyframe() {
			storetest.WriteKeyframeHeaders(frame.Payload)
		}
	}
	return frames
}

func TestExportOfSeveralCamerasVerifies(t *testing.T) {
	c := startCluster(t, 3, Config{})
	first, second := storetest.NewStream(1), storetest.NewStream(2)
	c.storeFrames(addParameterSets(first.Frames(0, 100)), 0, 1)
	c.storeFrames(addParameterSets(slices.Concat(second.Frames(0, 30), second.Frames(60, 100))), 1, 2)
	request := export.Request{Cameras: []export.Camera{{ID: 1, Name: "a"}, {ID: 2, Name: "b"}, {ID: 3, Name: "c"}}, Range: first.Times(15, 80)}
	service := c.nodes[0]
	file, err := os.Create(filepath.Join(t.TempDir(), "export.zip"))
	require.NoError(t, err)
	defer file.Close()

	require.ErrorIs(t, service.Export(t.Context(), file, export.Request{Range: request.Range}), footage.ErrInvalidArgument)
	require.NoError(t, service.Export(t.Context(), file, request))

	manifest, err := export.Verify(file.Name(), service.ExportPublicKey())
	require.NoError(t, err)
	require.Equal(t, 63, manifest.Cameras[0].Files[0].FrameCount)
	require.False(t, manifest.Cameras[0].PendingBackfill)
	require.Equal(t, 36, manifest.Cameras[1].Files[0].FrameCount)
	pending := media.TimeRange{Start: second.Time(28) + 1, End: second.Time(60)}
	require.Equal(t, []export.Gap{
		{TimeRange: pending, State: export.StateNotUploaded}, {TimeRange: pending, State: export.StateNotUploaded, Track: media.TrackEvent},
	}, manifest.Cameras[1].Gaps)
	require.Empty(t, manifest.Cameras[2].Files)
	estimate, err := service.EstimateExportSize(t.Context(), request)
	require.NoError(t, err)
	require.InEpsilon(t, manifest.Cameras[0].Files[0].Bytes+manifest.Cameras[1].Files[0].Bytes, estimate, 0.1)
}
