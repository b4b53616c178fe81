package export

import (
	"archive/zip"
	"bytes"
	"encoding/binary"
	"encoding/xml"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"example.com/fieldcam/internal/media"
)

// encodeBeeps returns 8 s of audio with a beep at 0.5 s and every second after it.
func encodeBeeps(t *testing.T, encoder string, format media.AudioPacket) (frames []media.Frame) {
	path := filepath.Join(t.TempDir(), "audio.mka")
	runTool(t, "ffmpeg", fmt.Sprintf("-f lavfi -i aevalsrc='0.5*sin(6000*t)*between(mod(t,1),0.5,0.6)':s=%d:d=8:n=160 -ac %d -c:a %s",
		format.SampleRate, format.ChannelCount, encoder), "-avoid_negative_ts", "disabled", path)
	data := runTool(t, "ffmpeg", "-i", path, "-map", "0", "-c", "copy", "-f", "data", "-")
	for line := range strings.FieldsSeq(string(runTool(t, "ffprobe", "-show_entries packet=pts_time,size -of csv=p=0", path))) {
		var seconds float64
		var size int
		_, err := fmt.Sscanf(line, "%f,%d", &seconds, &size)
		require.NoError(t, err)
		format.Data, data = data[:size], data[size:]
		frames = append(frames, media.Frame{
			Track:       media.TrackAudio,
			Flags:       media.FlagKeyframe,
			CaptureTime: testStart.Add(time.Duration(seconds * float64(time.Second))),
			Payload:     format.Append(nil),
		})
	}
	return frames
}

// findBeeps returns the start of each beep in seconds, as a player hears it that applies filter.
func findBeeps(t *testing.T, path, filter string) (starts []float64) {
	const sampleRate = 8000
	samples := runTool(t, "ffmpeg", "-xerror -i", path, "-vn", "-af", filter, "-ac", "1", "-ar", "8000", "-f", "s16le", "-")
	for i := range len(samples) / 2 {
		seconds := float64(i) / sampleRate
		if int16(binary.LittleEndian.Uint16(samples[2*i:])) > 4000 && (starts == nil || seconds > starts[len(starts)-1]+0.5) {
			starts = append(starts, seconds)
		}
	}
	return starts
}

func TestAudioStaysInStepAcrossGapsAndClockDrift(t *testing.T) {
	video, _ := encodeClip(t, "160x96", "keyint=25", 0)
	for encoder, format := range map[string]media.AudioPacket{
		"aac":          {Codec: media.CodecAAC, ChannelCount: 1, SampleRate: 16000, Config: []byte{0x14, 0x08}},
		"aac -b:a 64k": {Codec: media.CodecAAC, ChannelCount: 2, SampleRate: 48000, Config: []byte{0x11, 0x90}},
		"libopus":      {Codec: media.CodecOpus, ChannelCount: 2, SampleRate: 48000},
		"pcm_mulaw":    {Codec: media.CodecMuLaw, ChannelCount: 1, SampleRate: 8000},
		"pcm_alaw":     {Codec: media.CodecALaw, ChannelCount: 2, SampleRate: 8000},
	} {
		t.Run(encoder, func(t *testing.T) {
			t.Parallel()
			const clockRatio = 0.98
			audio := slices.DeleteFunc(encodeBeeps(t, encoder, format), func(frame media.Frame) bool {
				return frame.CaptureTime.Sub(testStart).Truncate(2*time.Second) == 2*time.Second
			})
			for i := range audio {
				audio[i].CaptureTime = testStart.Add(video[0].PresentationOffset) + media.Timestamp(float64(audio[i].CaptureTime-testStart)*clockRatio)
			}
			directory, manifest := extractArchive(t, buildArchive(t, slices.Concat(video, audio)))
			require.Len(t, manifest.Cameras[0].Files, 1)
			file := manifest.Cameras[0].Files[0]
			require.Equal(t, len(audio), file.AudioFrameCount)
			var expected []float64
			for _, seconds := range []float64{0.5, 1.5, 4.5, 5.5, 6.5, 7.5} {
				expected = append(expected, seconds*clockRatio)
			}
			path := filepath.Join(directory, file.Name)
			require.InDeltaSlice(t, expected, findBeeps(t, path, "aresample=async=4000:min_hard_comp=0.01"), 0.06, "by the timestamps")
			require.InDeltaSlice(t, expected[:3], findBeeps(t, path, "anull")[:3], 0.06, "back to back")
		})
	}
}

func TestAudioWithoutPicturesGetsItsOwnFile(t *testing.T) {
	video, _ := encodeClip(t, "160x96", "keyint=25", 5*time.Second)
	audio := encodeBeeps(t, "pcm_mulaw", media.AudioPacket{Codec: media.CodecMuLaw, ChannelCount: 1, SampleRate: 8000})
	directory, manifest := extractArchive(t, buildArchive(t, slices.Concat(video, audio)))
	files := manifest.Cameras[0].Files
	require.Len(t, files, 2)
	require.Equal(t, []media.Track{media.TrackAudio, media.TrackVideo}, []media.Track{files[0].Track, files[1].Track})
	require.Equal(t, len(audio), files[0].AudioFrameCount+files[1].AudioFrameCount)
	require.InDeltaSlice(t, []float64{0.5, 1.5, 2.5}, findBeeps(t, filepath.Join(directory, files[0].Name), "anull")[:3], 0.01)
}

func TestSoundBeforeTheFirstPictureOfAFilePlaysInThePreviousFile(t *testing.T) {
	video, _ := encodeClip(t, "160x96", "keyint=25", 4750*time.Millisecond)
	audio := encodeBeeps(t, "pcm_mulaw", media.AudioPacket{Codec: media.CodecMuLaw, ChannelCount: 1, SampleRate: 8000})
	require.Equal(t, 8, countExportedBeeps(t, slices.Concat(video, audio)))
}

func TestSoundIsInStepAfterAnAudioOnlyFile(t *testing.T) {
	// The first picture is 48 ms into a packet of 128 ms.
	video, _ := encodeClip(t, "160x96", "keyint=25:bframes=0", 4016*time.Millisecond)
	audio := encodeBeeps(t, "aac", media.AudioPacket{Codec: media.CodecAAC, ChannelCount: 1, SampleRate: 8000, Config: []byte{0x15, 0x88}})
	directory, manifest := extractArchive(t, buildArchive(t, slices.Concat(video, audio)))
	require.InDelta(t, 0.484, findBeeps(t, filepath.Join(directory, manifest.Cameras[0].Files[1].Name), "anull")[0], 0.02)
}

func countExportedBeeps(t *testing.T, frames []media.Frame) (count int) {
	directory, manifest := extractArchive(t, buildArchive(t, frames))
	for _, file := range manifest.Cameras[0].Files {
		count += len(findBeeps(t, filepath.Join(directory, file.Name), "anull"))
	}
	return count
}

func TestManifestHasTheGapsOfEverySeries(t *testing.T) {
	var gaps []Gap
	for series := range media.Series(media.SeriesCount) {
		gaps = append(gaps, Gap{testRequest.Range, "lost", series.FirstTrack()})
	}
	_, manifest := extractArchive(t, buildArchive(t, nil, gaps...))
	require.ElementsMatch(t, gaps, manifest.Cameras[0].Gaps)
}

func TestGeneratedSilenceIsAGap(t *testing.T) {
	const interval = 20 * time.Millisecond
	getTimes := func(start, end time.Duration) media.TimeRange {
		return media.TimeRange{Start: testStart.Add(start * interval), End: testStart.Add(end * interval)}
	}
	paused, malformed := getTimes(10, 60), getTimes(70, 73)
	frames := []media.Frame{newKeyframe(1, 0)}
	for index := range time.Duration(100) {
		frame := media.Frame{Track: media.TrackAudio, Flags: media.FlagKeyframe, CaptureTime: testStart.Add(index * interval)}
		frame.Sequence = media.SeriesAudio.Sequences().Start + media.Sequence(len(frames))
		if !malformed.Contains(frame.CaptureTime) {
			frame.Payload = media.AudioPacket{Codec: media.CodecALaw, ChannelCount: 1, SampleRate: 8000, Data: make([]byte, 160)}.Append(nil)
		}
		if !paused.Contains(frame.CaptureTime) {
			frames = append(frames, frame)
		}
	}
	_, manifest := extractArchive(t, buildArchive(t, frames))
	require.Equal(t, []Gap{{paused, "unknown", media.TrackAudio}, {malformed, "undecodable", media.TrackAudio}}, manifest.Cameras[0].Gaps)
	reported := Gap{paused, "never_captured", media.TrackAudio}
	_, manifest = extractArchive(t, buildArchive(t, frames, reported))
	require.Equal(t, []Gap{reported, {malformed, "undecodable", media.TrackAudio}}, manifest.Cameras[0].Gaps)
}

func TestLowRateVideoOfAGapIsASeparateFile(t *testing.T) {
	frames := []media.Frame{newKeyframe(1, 0), newKeyframe(9, 8*time.Second)}
	for second := range 9 {
		low := newKeyframe(media.SeriesLow.Sequences().Start+media.Sequence(second), time.Duration(second)*time.Second)
		low.Track = media.TrackLowVideo
		frames = append(frames, low)
	}
	gap := Gap{media.TimeRange{Start: testStart.Add(2 * time.Second), End: testStart.Add(6 * time.Second)}, StateNotUploaded, media.TrackVideo}
	_, manifest := extractArchive(t, buildArchive(t, frames, gap))
	files := manifest.Cameras[0].Files
	require.Len(t, files, 2)
	require.Equal(t, "Unit-214_7_20250301T120003Z_low-rate.mp4", files[1].Name)
	require.Equal(t, media.TrackLowVideo, files[1].Track)
	require.Equal(t, 3, files[1].FrameCount)
	require.Equal(t, []Gap{gap, {gap.TimeRange, StateNotUploaded, media.TrackEvent}}, manifest.Cameras[0].Gaps)
	_, manifest = extractArchive(t, buildArchive(t, frames))
	require.Len(t, manifest.Cameras[0].Files, 1)
}

func TestDamagedPicturesAreLeftOutAndCounted(t *testing.T) {
	frames, pictures := encodeClip(t, "160x96", "keyint=25:bframes=0", 0)
	for i := 10; i < 25; i++ {
		frames[i].Flags |= media.FlagDamaged
	}
	entry, exported := exportAndDecode(t, frames)
	require.Equal(t, slices.Delete(pictures, 10, 25), exported)
	require.Equal(t, 15, entry.UndecodableFrameCount)
	require.Equal(t, []Gap{{media.TimeRange{Start: frames[10].CaptureTime, End: frames[24].CaptureTime + 1}, StateUndecodable, media.TrackVideo}}, entry.Gaps)
}

func TestPositionsAreAGPXTrack(t *testing.T) {
	position := media.Position{Latitude: 39.5, Longitude: -98.25}
	directory, manifest := extractArchive(t, buildArchive(t, []media.Frame{
		newKeyframe(1, 0), {Sequence: 2, Track: media.TrackPosition, CaptureTime: testStart, Payload: position.Append(nil)},
	}))
	text, err := os.ReadFile(filepath.Join(directory, manifest.Cameras[0].Files[1].Name))
	require.NoError(t, err)
	var parsed struct {
		Name string `xml:"trk>name"`
	}
	require.NoError(t, xml.Unmarshal(text, &parsed))
	require.Equal(t, testRequest.Cameras[0].Name, parsed.Name)
	require.True(t, bytes.Contains(text, []byte(`<trkpt lat="39.5000000" lon="-98.2500000"><time>2025-03-01T12:00:00Z</time>`)), "%s", text)
}

func TestGPXTrackExcludesTheEndOfThePeriod(t *testing.T) {
	position, end := media.Position{Latitude: 39.5, Longitude: -98.25}, testRequest.Range.End
	_, manifest := extractArchive(t, buildArchive(t, []media.Frame{
		newKeyframe(1, 0),
		{Sequence: 2, Track: media.TrackPosition, CaptureTime: end - 1, Payload: position.Append(nil)},
		{Sequence: 3, Track: media.TrackPosition, CaptureTime: end, Payload: position.Append(nil)},
	}))
	require.Equal(t, end-1, manifest.Cameras[0].Files[1].LastCaptureTime)
	require.Zero(t, manifest.Cameras[0].UndecodableFrameCount)
}

func TestPictureFilterTrustsTheContinuousFlagOnlyInMarkedInput(t *testing.T) {
	for _, isInputMarked := range []bool{false, true} {
		filter := PictureFilter{IsInputMarked: isInputMarked}
		require.True(t, filter.AcceptFrame(new(newKeyframe(1, 0))))
		require.Equal(t, isInputMarked, filter.AcceptFrame(&media.Frame{Sequence: 3, Flags: media.FlagContinuous, CaptureTime: testStart.Add(time.Second)}))
	}
}

// A reader that cannot seek, such as Java's ZipInputStream, refuses any other entry with a data descriptor.
func TestEntriesOfUnknownSizeAreDeflated(t *testing.T) {
	for _, file := range openArchive(t, buildArchive(t, []media.Frame{newKeyframe(1, 0)})).File {
		require.Equal(t, zip.Deflate, file.Method, file.Name)
	}
}

func TestLowRateFileHasThePicturesBetweenKeyframes(t *testing.T) {
	frames, _ := encodeClip(t, "160x96", "keyint=25:bframes=0", 5*time.Second)
	for index := range frames {
		frames[index].Track, frames[index].Sequence = media.TrackLowVideo, media.SeriesLow.Sequences().Start+media.Sequence(index)
	}
	gap := Gap{testRequest.Range, StateNotUploaded, media.TrackVideo}
	_, manifest := extractArchive(t, buildArchive(t, frames, gap))
	require.Equal(t, len(frames), manifest.Cameras[0].Files[0].FrameCount)
	require.Equal(t, []Gap{gap, {gap.TimeRange, StateNotUploaded, media.TrackEvent}}, manifest.Cameras[0].Gaps)
}

func TestEachFileHasOneAudioFormat(t *testing.T) {
	video, _ := encodeClip(t, "160x96", "keyint=25:bframes=0", 0)
	const packetCount = 400 // of 20 ms each, so 50 per GOP
	for _, changeIndex := range []int{10, 40, 50, packetCount - 10} {
		frames := slices.Clone(video)
		for index := range packetCount {
			packet := media.AudioPacket{Codec: media.CodecOpus, ChannelCount: 1, SampleRate: 48000, Data: []byte{0xf8}}
			if index >= changeIndex {
				packet.ChannelCount = 2
			}
			captureTime := testStart.Add(time.Duration(index) * 20 * time.Millisecond)
			frames = append(frames, media.Frame{Track: media.TrackAudio, Flags: media.FlagKeyframe, CaptureTime: captureTime, Payload: packet.Append(nil)})
		}
		directory, manifest := extractArchive(t, buildArchive(t, frames))
		var audioCount, pictureCount int
		for _, file := range manifest.Cameras[0].Files {
			tracks := runTool(t, "ffprobe", "-select_streams a -show_entries stream=index -of csv=p=0", filepath.Join(directory, file.Name))
			require.Len(t, bytes.Fields(tracks), 1, "change at packet %d", changeIndex)
			if audioCount += file.AudioFrameCount; file.Track == media.TrackVideo {
				pictureCount += file.FrameCount
			}
		}
		require.Equal(t, []int{packetCount, len(video)}, []int{audioCount, pictureCount}, "change at packet %d", changeIndex)
	}
}

func TestSoundAfterALongSilenceIsInTheFirstAudioTrack(t *testing.T) {
	var frames []media.Frame
	for index := range 310 {
		frames = append(frames, newKeyframe(media.Sequence(1+index), time.Duration(index)*2*time.Second))
	}
	packet := media.AudioPacket{Codec: media.CodecOpus, ChannelCount: 1, SampleRate: 48000, Data: []byte{0xf8}}
	for index := range 400 {
		captureTime := testStart.Add(time.Duration(index%200)*20*time.Millisecond + time.Duration(index/200)*611*time.Second)
		frames = append(frames, media.Frame{Track: media.TrackAudio, Flags: media.FlagKeyframe, CaptureTime: captureTime, Payload: packet.Append(nil)})
	}
	directory, manifest := extractArchive(t, buildArchive(t, frames))
	audioCount := 0
	for _, file := range manifest.Cameras[0].Files {
		content, err := os.ReadFile(filepath.Join(directory, file.Name))
		require.NoError(t, err)
		require.Equal(t, 1, bytes.Count(content, []byte("smhd")), "audio tracks of %s", file.Name)
		audioCount += file.AudioFrameCount
	}
	require.Equal(t, 400, audioCount)
}
