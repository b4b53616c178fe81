package export

import (
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"example.com/fieldcam/internal/media"
	"example.com/fieldcam/internal/media/nal"
	"example.com/fieldcam/internal/media/video"
)

// decodeAllFiles exports frames, and returns the digests of the pictures of each file.
func decodeAllFiles(t *testing.T, frames []media.Frame) (entry CameraEntry, digests []string) {
	directory, manifest := extractArchive(t, buildArchive(t, frames))
	for _, file := range manifest.Cameras[0].Files {
		pictures := decodePictures(t, filepath.Join(directory, file.Name))
		require.Len(t, pictures, file.FrameCount)
		digests = append(digests, listDigests(pictures)...)
	}
	return manifest.Cameras[0], digests
}

func listDigests(pictures []picture) (digests []string) {
	for _, decoded := range pictures {
		digests = append(digests, decoded.digest)
	}
	return digests
}

func TestH265ExportFromEachKeyframeHasEveryDecodablePicture(t *testing.T) {
	for options, leadingCount := range map[string]int{"bframes=0": 0, "bframes=3": 0, "bframes=3:open-gop=0:radl=2": 2, "bframes=2 -pix_fmt yuv420p10le": 0} {
		t.Run(options, func(t *testing.T) {
			t.Parallel()
			frames, pictures := encodeCodecClip(t, media.CodecH265, "96x64", options, 0)
			for index, frame := range frames {
				if !frame.IsKeyframe() {
					continue
				}
				startIndex := max(0, int(frame.CaptureTime.Add(frame.PresentationOffset).Sub(testStart)/time.Millisecond)/40-leadingCount)
				_, actual := exportAndDecode(t, slices.Clone(frames[index:]))
				require.Equal(t, shiftPictures(slices.Clone(pictures[startIndex:]), -40*startIndex), actual, "from frame %d", index)
			}
		})
	}
}

func TestH265ExportHasNoPictureWithAMissingReference(t *testing.T) {
	for _, options := range []string{"bframes=3", "bframes=0:open-gop=0"} {
		t.Run(options, func(t *testing.T) {
			t.Parallel()
			frames, pictures := encodeCodecClip(t, media.CodecH265, "96x64", options, 0)
			expected, harmlessCount := listDigests(pictures), 0
			for missing := 7; missing < 22; missing++ {
				entry, digests := decodeAllFiles(t, slices.Delete(slices.Clone(frames), missing, missing+1))
				require.Equal(t, slices.DeleteFunc(slices.Clone(expected), func(digest string) bool { return !slices.Contains(digests, digest) }), digests)
				require.Equal(t, len(frames)-1, len(digests)+entry.UndecodableFrameCount, "frame %d", missing)
				require.LessOrEqual(t, entry.UndecodableFrameCount, 12, "frame %d", missing)
				if entry.UndecodableFrameCount == 0 {
					harmlessCount++
				}
			}
			// No picture refers to a B-frame at the bottom of the pyramid.
			require.Equal(t, options == "bframes=3", harmlessCount >= 5, "%d harmless losses", harmlessCount)
		})
	}
}

func TestNewIncarnationWithinAnH265GOPLosesNoPicture(t *testing.T) {
	frames, pictures := encodeCodecClip(t, media.CodecH265, "96x64", "bframes=3", 0)
	for index := range frames {
		frames[index].Sequence = media.NewSequence(media.Incarnation(1+index), 0)
	}
	_, actual := exportAndDecode(t, frames)
	require.Equal(t, pictures, actual)
}

func TestChangeOfCodecStartsAFileAndChangeOfScaleDoesNot(t *testing.T) {
	var frames []media.Frame
	var expected []string
	for index, part := range []struct {
		codec media.VideoCodec
		size  string
	}{{media.CodecH264, "96x64"}, {media.CodecH265, "96x64"}, {media.CodecH265, "192x128"}, {media.CodecH264, "96x64"}} {
		encoded, pictures := encodeCodecClip(t, part.codec, part.size, "bframes=2", time.Duration(index)*1600*time.Millisecond)
		frames, expected = append(frames, encoded...), append(expected, listDigests(pictures)...)
	}
	for index := range frames {
		frames[index].Sequence = media.NewSequence(1, uint32(index))
	}
	entry, digests := decodeAllFiles(t, frames)
	require.Equal(t, expected, digests)
	directory, _ := extractArchive(t, buildArchive(t, frames))
	var descriptions []string
	for _, file := range entry.Files {
		tag := runTool(t, "ffprobe", "-show_entries stream=codec_tag_string -of csv=p=0", filepath.Join(directory, file.Name))
		descriptions = append(descriptions, fmt.Sprint(file.VideoCodec, " ", strings.TrimSpace(string(tag))))
	}
	require.Equal(t, []string{"h264 avc1", "h265 hvc1", "h264 avc1"}, descriptions)
	report, err := os.ReadFile(filepath.Join(directory, reportName))
	require.NoError(t, err)
	require.Equal(t, 1, strings.Count(string(report), "video in H.265"))
	require.Contains(t, string(report), "VLC media player")
}

// Players scale every picture of a track to its one size.
func TestChangeOfAspectRatioStartsAFile(t *testing.T) {
	for _, codec := range []media.VideoCodec{media.CodecH264, media.CodecH265} {
		var frames []media.Frame
		for index, size := range []string{"64x96", "96x64", "194x128"} {
			encoded, _ := encodeCodecClip(t, codec, size, "bframes=0", time.Duration(index)*1600*time.Millisecond)
			frames = append(frames, encoded...)
		}
		entry, digests := decodeAllFiles(t, frames)
		require.Len(t, digests, len(frames))
		require.Len(t, entry.Files, 2, codec)
		require.Equal(t, 40, entry.Files[0].FrameCount, codec)
	}
}

func TestH265SampleEntryEqualsThatOfFFmpeg(t *testing.T) {
	for _, options := range []string{"bframes=0", "bframes=3:temporal-layers=1 -pix_fmt yuv420p10le"} {
		frames, _ := encodeCodecClip(t, media.CodecH265, "98x66", options, 0)
		directory, manifest := extractArchive(t, buildArchive(t, frames))
		exported, remuxed := filepath.Join(directory, manifest.Cameras[0].Files[0].Name), filepath.Join(directory, "remuxed.mp4")
		runTool(t, "ffmpeg", "-i "+exported+" -c copy -f mpegts", remuxed+".ts")
		runTool(t, "ffmpeg", "-i "+remuxed+".ts -c copy -tag:v hvc1", remuxed)
		readConfig := func(path string) string {
			content, err := os.ReadFile(path)
			require.NoError(t, err)
			_, config, _ := strings.Cut(string(content), "hvcC")
			return fmt.Sprintf("%x", config[:24])
		}
		require.Equal(t, readConfig(remuxed), readConfig(exported), options)
		sets := video.ReadParameterSets(media.CodecH265, frames[0].Payload)
		require.Equal(t, [2]int{98, 66}, [2]int{sets.ParseFormat().Width, sets.ParseFormat().Height})
	}
}

// The RTSP server sends the RASL pictures after a gap, and `fieldcam replay` omits them.
func TestH265ByteStreamDecodesInOrderAcrossGaps(t *testing.T) {
	frames, pictures := encodeCodecClip(t, media.CodecH265, "96x64", "bframes=3:log2-max-poc-lsb=4", 0)
	expected, keyframeIndex := listDigests(pictures), slices.IndexFunc(frames[20:], func(frame media.Frame) bool { return frame.IsKeyframe() })+20
	for _, omitsRASL := range []bool{false, true} {
		var byteStream []byte
		filter := PictureFilter{OnOmitted: func(media.TimeRange) {}}
		for index, frame := range slices.Concat(frames[:5], frames[keyframeIndex:]) {
			if !filter.AcceptFrame(&frame) && omitsRASL {
				continue
			}
			if index > 0 && filter.StartsDecoding(&frame) {
				frame.Payload = video.BuildRestartPayload(&frame)
			}
			var err error
			byteStream, err = nal.AppendAnnexB(byteStream, frame.Payload)
			require.NoError(t, err)
		}
		path := filepath.Join(t.TempDir(), "replay.h265")
		require.NoError(t, os.WriteFile(path, byteStream, 0o600))
		require.Equal(t, slices.Concat(expected[:5], expected[30:]), listDigests(decodePictures(t, path)))
	}
}
