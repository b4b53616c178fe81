package export

import (
	"path/filepath"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"example.com/fieldcam/internal/media"
)

var openGOPOptions = []string{
	"bframes=1", "bframes=2", "bframes=3", "bframes=4:ref=6", "bframes=3:keyint=11", "bframes=2:keyint=8:b-pyramid=strict",
	"bframes=3:keyint=9:interlaced=1", "bframes=5:b-adapt=2:b-bias=30:ref=5:cqm=jvt",
}

// Chromium ends the playback at any error that ffmpeg reports, and exportAndDecode fails at one.
func TestExportFromEachKeyframeOfOpenGOPsDecodesWithoutAnError(t *testing.T) {
	for _, options := range openGOPOptions {
		t.Run(options, func(t *testing.T) {
			t.Parallel()
			frames, pictures := encodeClip(t, "96x64", options+":open-gop=1", 0)
			for index, frame := range frames {
				if !frame.IsKeyframe() || index == 0 {
					continue
				}
				startMs := int(frame.CaptureTime.Add(frame.PresentationOffset).Sub(testStart) / time.Millisecond)
				entry, actual := exportAndDecode(t, slices.Clone(frames[index:]))
				require.Equal(t, shiftPictures(slices.Clone(pictures[startMs/40:]), -startMs), actual, "from frame %d", index)
				require.Len(t, actual, entry.Files[0].FrameCount)
			}
		})
	}
}

func TestOpenGOPAfterAGapDecodesWithoutAnError(t *testing.T) {
	for _, options := range []string{"bframes=2", "bframes=3"} {
		frames, pictures := encodeClip(t, "96x64", options+":open-gop=1", 0)
		directory, manifest := extractArchive(t, buildArchive(t, slices.Delete(frames, 1, 4)))
		var actual []picture
		files := slices.DeleteFunc(manifest.Cameras[0].Files, func(file File) bool { return file.Track != media.TrackVideo })
		for index, file := range files {
			actual = append(actual, shiftPictures(decodePictures(t, filepath.Join(directory, file.Name)), 400*index)...)
		}
		require.Equal(t, slices.Delete(pictures, 1, 10), actual, options)
	}
}

func TestIntraRefreshAfterAGapStaysInTheSameFile(t *testing.T) {
	frames, _ := encodeClip(t, "96x64", "bframes=0:intra-refresh=1", 0)
	_, manifest := extractArchive(t, buildArchive(t, slices.Delete(frames, 1, 4)))
	require.Len(t, manifest.Cameras[0].Files, 1)
	require.Equal(t, 31, manifest.Cameras[0].Files[0].FrameCount)
}
