package export

import (
	"bytes"
	"crypto/ed25519"
	"encoding/json"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strconv"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"example.com/fieldcam/internal/media"
)

var (
	testKey   = ed25519.NewKeyFromSeed(make([]byte, ed25519.SeedSize))
	testStart = media.NewTimestamp(time.Date(2025, 3, 1, 12, 0, 0, 0, time.UTC))
)

// runTool runs ffmpeg or ffprobe, and fails the test if it reports any error.
func runTool(t *testing.T, name, options string, paths ...string) []byte {
	t.Helper()
	var stderr bytes.Buffer
	command := exec.Command(name, slices.Concat([]string{"-v", "error"}, strings.Fields(options), paths)...)
	command.Stderr = &stderr
	output, err := command.Output()
	require.NoError(t, err, stderr.String())
	require.Empty(t, stderr.String())
	return output
}

type picture struct {
	timeMs int
	digest string
}

func decodePictures(t *testing.T, path string, options ...string) (pictures []picture) {
	t.Helper()
	output := runTool(t, "ffmpeg", "-threads 1 -i", slices.Concat([]string{path}, options,
		strings.Fields("-autoscale 0 -fps_mode passthrough -enc_time_base 1/1000 -f framemd5 -"))...)
	for line := range strings.Lines(string(output)) {
		if fields := strings.Split(strings.ReplaceAll(line, " ", ""), ","); line[0] != '#' {
			timeMs, err := strconv.Atoi(fields[2])
			require.NoError(t, err)
			pictures = append(pictures, picture{timeMs, fields[5]})
		}
	}
	return pictures
}

// encodeClip returns 40 frames at 25 per second in GOPs of 10, starting at delay, and their pictures.
func encodeClip(t *testing.T, size, x264Options string, delay time.Duration) ([]media.Frame, []picture) {
	t.Helper()
	return encodeCodecClip(t, media.CodecH264, size, x264Options, delay)
}

// encodeCodecClip is encodeClip for any codec. options follow the encoder's parameters.
func encodeCodecClip(t *testing.T, codec media.VideoCodec, size, options string, delay time.Duration) ([]media.Frame, []picture) {
	t.Helper()
	path := filepath.Join(t.TempDir(), "clip.mp4")
	encoder := [...]string{
		media.CodecH264: "libx264 -x264-params ",
		media.CodecH265: "libx265 -preset veryfast -x265-params log-level=none:pools=1:frame-threads=1:info=0:min-keyint=10:",
	}[codec]
	runTool(t, "ffmpeg", "-f lavfi -i testsrc2=rate=25:size="+size+" -frames:v 40 -threads 1 -video_track_timescale 1000 -c:v "+
		encoder+"keyint=10:scenecut=0:repeat-headers=1:b-adapt=0:"+options, path)
	var probe struct {
		Packets []struct {
			Pts, Dts  int
			Pos, Size int `json:",string"`
			Flags     string
		}
	}
	require.NoError(t, json.Unmarshal(runTool(t, "ffprobe", "-show_packets -of json", path), &probe))
	content, err := os.ReadFile(path)
	require.NoError(t, err)
	var frames []media.Frame
	for i, packet := range probe.Packets {
		frames = append(frames, media.Frame{
			Sequence: media.NewSequence(media.Incarnation(1+delay.Milliseconds()), uint32(i)), Payload: content[packet.Pos:][:packet.Size],
			CaptureTime:        testStart.Add(delay + time.Duration(packet.Dts-probe.Packets[0].Dts)*time.Millisecond),
			PresentationOffset: time.Duration(packet.Pts-packet.Dts+probe.Packets[0].Dts) * time.Millisecond,
		})
		if frames[i].Flags = codec.Flags(); packet.Flags[0] == 'K' {
			frames[i].Flags |= media.FlagKeyframe
		}
	}
	pictures := decodePictures(t, path)
	require.Len(t, pictures, 40)
	return frames, shiftPictures(pictures, int(delay.Milliseconds()))
}

func shiftPictures(pictures []picture, delayMs int) []picture {
	for i := range pictures {
		pictures[i].timeMs += delayMs
	}
	return pictures
}

func exportAndDecode(t *testing.T, frames []media.Frame) (CameraEntry, []picture) {
	t.Helper()
	directory, manifest := extractArchive(t, buildArchive(t, frames))
	require.Len(t, manifest.Cameras[0].Files, 1)
	return manifest.Cameras[0], decodePictures(t, filepath.Join(directory, manifest.Cameras[0].Files[0].Name))
}

func TestExportDecodesToTheSamePicturesAtTheSameTimes(t *testing.T) {
	for name, options := range map[string]string{
		"baseline":            "bframes=0:cabac=0:8x8dct=0:weightp=0",
		"B-frames and slices": "bframes=3:slices=3",
		"open GOP":            "bframes=3:open-gop=1",
	} {
		t.Run(name, func(t *testing.T) {
			frames, expected := encodeClip(t, "96x64", options, 0)
			_, actual := exportAndDecode(t, frames)
			require.Equal(t, expected, actual)
		})
	}
}

func TestParameterSetsMayChangeWithinAFile(t *testing.T) {
	first, firstPictures := encodeClip(t, "96x64", "bframes=3", 0)
	second, secondPictures := encodeClip(t, "144x96", "bframes=0:cabac=0", 1600*time.Millisecond)
	third, thirdPictures := encodeClip(t, "96x64", "bframes=3", 3200*time.Millisecond)
	_, actual := exportAndDecode(t, slices.Concat(first, second, third))
	require.Equal(t, slices.Concat(firstPictures, secondPictures, thirdPictures), actual)
}

func TestGapsKeepTheirLengthAndUndecodableFramesAreListed(t *testing.T) {
	first, firstPictures := encodeClip(t, "96x64", "bframes=3", 0)
	second, secondPictures := encodeClip(t, "96x64", "bframes=3", 2*time.Hour)
	frames := slices.Concat(first[:10], first[13:], second)
	for i := range frames {
		frames[i].PresentationOffset += 80 * time.Millisecond
	}
	entry, actual := exportAndDecode(t, frames)
	require.Equal(t, slices.Concat(firstPictures[:10], firstPictures[20:], secondPictures), actual)
	require.Equal(t, 7, entry.UndecodableFrameCount)
	require.Equal(t, []Gap{{media.TimeRange{Start: first[13].CaptureTime, End: first[19].CaptureTime + 1}, StateUndecodable, media.TrackVideo}}, entry.Gaps)
}

func TestExportFromInsideAnOpenGOPOmitsLeadingPictures(t *testing.T) {
	frames, pictures := encodeClip(t, "96x64", "bframes=3:b-pyramid=none:open-gop=1", 0)
	entry, actual := exportAndDecode(t, frames[1:])
	require.Equal(t, shiftPictures(pictures[10:], -400), actual)
	require.Equal(t, 9, entry.UndecodableFrameCount)
}

func TestExportContinuesAcrossASequenceJumpUnlessAReferenceIsMissing(t *testing.T) {
	// Each GOP is I P b b P b b P b b in decoding order, and no picture refers to a b.
	frames, pictures := encodeClip(t, "96x64", "bframes=2:b-pyramid=none", 0)
	for name, test := range map[string]struct {
		// The first incarnation ends before endIndex, and the second starts at startIndex.
		endIndex, startIndex     int
		run                      media.RunID
		expectedUndecodableCount int
	}{
		"nothing is missing":               {endIndex: 14, startIndex: 14},
		"jump after the first frame":       {endIndex: 1, startIndex: 1},
		"a non-reference frame is missing": {endIndex: 12, startIndex: 13},
		"a reference frame is missing":     {endIndex: 14, startIndex: 15, expectedUndecodableCount: 5},
		"exactly one GOP is missing":       {endIndex: 14, startIndex: 24, expectedUndecodableCount: 6},
		"another agent run":                {endIndex: 14, startIndex: 14, run: 1, expectedUndecodableCount: 6},
	} {
		t.Run(name, func(t *testing.T) {
			second := slices.Concat([]media.Frame{{Track: media.TrackPosition}}, frames[test.startIndex:])
			for index := range second {
				second[index].Sequence, second[index].Run = media.NewSequence(2, uint32(index)), test.run
			}
			entry, actual := exportAndDecode(t, slices.Concat(frames[:test.endIndex], second))
			require.Equal(t, test.expectedUndecodableCount, entry.UndecodableFrameCount)
			require.Len(t, actual, len(frames)-(test.startIndex-test.endIndex)-test.expectedUndecodableCount)
			require.Subset(t, pictures, actual)
		})
	}
}

func TestExportOmitsTheGOPOfAKeyframeThatIsMissingAfterAFrameNumberWraparound(t *testing.T) {
	// Frames 16 and 18 have frame_num 0 and 1, as if nothing were missing between them.
	frames, pictures := encodeClip(t, "96x64", "keyint=17:bframes=0", 0)
	require.True(t, frames[17].IsKeyframe())
	entry, actual := exportAndDecode(t, slices.Delete(frames, 17, 18))
	require.Equal(t, 16, entry.UndecodableFrameCount)
	require.Equal(t, slices.Delete(pictures, 17, 34), actual)
}

func TestPicturesOfAnUnfinishedIntraRefreshAreCounted(t *testing.T) {
	frames, pictures := encodeClip(t, "96x64", "bframes=0:intra-refresh=1", 0)
	entry, _ := exportAndDecode(t, frames)
	require.Zero(t, entry.Files[0].IncompleteFrameCount)
	entry, actual := exportAndDecode(t, frames[1:])
	// ffmpeg shows no picture until the refresh is complete.
	require.Positive(t, entry.Files[0].IncompleteFrameCount)
	require.Len(t, actual, entry.Files[0].FrameCount-entry.Files[0].IncompleteFrameCount)
	require.Equal(t, pictures[len(pictures)-1].digest, actual[len(actual)-1].digest)
}
