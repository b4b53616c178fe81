//go:build knownissues

package export

import (
	"path/filepath"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"example.com/fieldcam/internal/media"
)

// Chromium ends the playback at the error that ffmpeg only reports.
func TestKnownIssueSeekIntoAnOpenGOPDecodesWithoutAnError(t *testing.T) {
	frames, _ := encodeClip(t, "96x64", "bframes=2:open-gop=1", 0)
	directory, manifest := extractArchive(t, buildArchive(t, frames))
	runTool(t, "ffmpeg", "-threads 1 -ss 1 -i", filepath.Join(directory, manifest.Cameras[0].Files[0].Name), "-f", "null", "-")
}

func TestKnownIssueShortAudioLeadIsPlayed(t *testing.T) {
	video, _ := encodeClip(t, "160x96", "keyint=25", 750*time.Millisecond)
	audio := encodeBeeps(t, "pcm_mulaw", media.AudioPacket{Codec: media.CodecMuLaw, ChannelCount: 1, SampleRate: 8000})
	audio = slices.DeleteFunc(audio, func(frame media.Frame) bool { return frame.CaptureTime.Sub(testStart) < 400*time.Millisecond })
	require.Equal(t, 8, countExportedBeeps(t, slices.Concat(video, audio)))
}

func TestKnownIssueNewIncarnationAfterAnIrregularFrameIntervalLosesNoPicture(t *testing.T) {
	frames, _ := encodeClip(t, "96x64", "bframes=0", 0)
	const jumpIndex = 14
	for index := range frames[jumpIndex:] {
		frame := &frames[jumpIndex+index]
		frame.Sequence, frame.CaptureTime = media.NewSequence(2, uint32(index)), frame.CaptureTime.Add(80*time.Millisecond)
	}
	entry, _ := exportAndDecode(t, frames)
	require.Zero(t, entry.UndecodableFrameCount)
}

func TestKnownIssueIncarnationOfAnotherGatewayWithinAGOPLosesNoPicture(t *testing.T) {
	frames, _ := encodeClip(t, "96x64", "bframes=0", 0)
	const jumpIndex = 14
	others := slices.Clone(frames[:5])
	for index := range others {
		others[index].Run++
		others[index].Sequence, others[index].CaptureTime = media.NewSequence(2, uint32(index)), others[index].CaptureTime.Add(time.Minute)
	}
	for index := range frames[jumpIndex:] {
		frames[jumpIndex+index].Sequence = media.NewSequence(3, uint32(index))
	}
	_, manifest := extractArchive(t, buildArchive(t, slices.Concat(frames[:jumpIndex], others, frames[jumpIndex:])))
	require.Zero(t, manifest.Cameras[0].UndecodableFrameCount)
}
