package export

import (
	"archive/zip"
	"bytes"
	"os"
	"path/filepath"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"example.com/fieldcam/internal/media"
)

// writeSplitSeries calls addToLimit with a sign of 1 before the keyframe near index 30, and of -1 after it.
func writeSplitSeries(t *testing.T, frames []media.Frame, addToLimit func(file *File, movie *movieWriter, sign int)) (directory string, entry CameraEntry) {
	var archive bytes.Buffer
	camera := cameraWriter{archive: archiveWriter{zip.NewWriter(&archive), testStart}, times: testRequest.Range}
	require.NoError(t, camera.writeSeries(media.TrackVideo, func(func(media.Frame, error) bool) {}, func(writer *seriesWriter) error {
		for index, frame := range frames {
			if file, movie := writer.file, writer.movie; index > 25 && frame.IsKeyframe() {
				movie.flushChunks() // Chunk offsets come from movie.size.
				addToLimit(&file.File, movie, 1)
				require.NoError(t, camera.addMainFrame(writer, frame))
				addToLimit(&file.File, movie, -1)
			} else {
				require.NoError(t, camera.addMainFrame(writer, frame))
			}
		}
		return nil
	}))
	require.NoError(t, camera.archive.Close())
	directory = t.TempDir()
	require.NoError(t, os.CopyFS(directory, openArchive(t, archive.Bytes())))
	return directory, camera.entry
}

func TestFileSplitLosesNoPicture(t *testing.T) {
	for options, maxRepeatedCount := range map[string]int{
		"bframes=0": 0, "bframes=3:open-gop=1": 1, "bframes=3:b-pyramid=none:open-gop=1": 1, "bframes=0:intra-refresh=1": 0,
	} {
		var decoderOptions []string
		if options == "bframes=3:open-gop=1" {
			// With a B-pyramid, the keyframe releases a reference picture of the previous file, which ffmpeg logs as an error.
			decoderOptions = []string{"-v", "fatal"}
		}
		frames, expected := encodeClip(t, "96x64", options, 0)
		for limit, addToLimit := range map[string]func(*File, *movieWriter, int){
			"bytes":  func(_ *File, movie *movieWriter, sign int) { movie.size += int64(sign) * maxFileBytes },
			"frames": func(file *File, _ *movieWriter, sign int) { file.FrameCount += sign * maxFileFrames },
		} {
			t.Run(options+" "+limit, func(t *testing.T) {
				directory, entry := writeSplitSeries(t, frames, addToLimit)
				var actual []picture
				for _, file := range entry.Files {
					keyframe := frames[file.FirstSequence-frames[0].Sequence]
					delayMs := int(file.FirstCaptureTime.Add(keyframe.PresentationOffset).Sub(testStart).Milliseconds())
					actual = append(actual, shiftPictures(decodePictures(t, filepath.Join(directory, file.Name), decoderOptions...), delayMs)...)
				}
				require.LessOrEqual(t, len(actual), len(expected)+maxRepeatedCount)
				require.Equal(t, expected, slices.Compact(actual))
				require.Len(t, entry.Files, 2)
				require.Zero(t, entry.UndecodableFrameCount)
			})
		}
	}
}

func TestSplitAtAClockStepKeepsLeadingPictures(t *testing.T) {
	frames, expected := encodeClip(t, "96x64", "bframes=3:b-pyramid=none:open-gop=1", time.Minute)
	for index := 25; index < len(frames); index++ {
		frames[index].CaptureTime = frames[index].CaptureTime.Add(-5 * time.Second)
	}
	directory, manifest := extractArchive(t, buildArchive(t, frames))
	require.Len(t, manifest.Cameras[0].Files, 2)
	var digests []byte
	for _, file := range manifest.Cameras[0].Files {
		path := filepath.Join(directory, file.Name)
		digests = append(digests, runTool(t, "ffmpeg", "-i", path, "-vf", "setpts=N/TB", "-fps_mode", "passthrough", "-f", "framemd5", "-")...)
	}
	for index, picture := range expected {
		require.Contains(t, string(digests), picture.digest, "picture %d", index)
	}
}
