package export

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"example.com/fieldcam/internal/media"
)

// An encoder with discontinuous transmission sends only the TOC byte during silence (RFC 6716 section 3.2.1).
func TestOneByteStereoOpusPacketsAreExported(t *testing.T) {
	frames := []media.Frame{newKeyframe(1, 0)}
	payload := media.AudioPacket{Codec: media.CodecOpus, ChannelCount: 2, SampleRate: 48000, Data: []byte{0xfc}}.Append(nil)
	for index := range 10 {
		captureTime := testStart.Add(time.Duration(index) * 20 * time.Millisecond)
		frames = append(frames, media.Frame{Track: media.TrackAudio, Flags: media.FlagKeyframe, CaptureTime: captureTime, Payload: payload})
	}
	_, manifest := extractArchive(t, buildArchive(t, frames))
	require.Equal(t, 10, manifest.Cameras[0].Files[0].AudioFrameCount)
}

func TestAACThatDeclaresHalfItsSampleRateIsExportedInOneFile(t *testing.T) {
	const packetCount, interval = 125, 64 * time.Millisecond
	payload := media.AudioPacket{Codec: media.CodecAAC, ChannelCount: 1, SampleRate: 8000, Config: []byte{0x15, 0x88}, Data: []byte{1}}.Append(nil)
	var frames []media.Frame
	for index := range packetCount {
		picture := newKeyframe(1, 0)
		picture.Sequence += media.Sequence(index)
		picture.CaptureTime = testStart.Add(time.Duration(index) * interval)
		frames = append(frames, picture, media.Frame{Track: media.TrackAudio, Flags: media.FlagKeyframe, CaptureTime: picture.CaptureTime, Payload: payload})
	}
	_, manifest := extractArchive(t, buildArchive(t, frames))
	require.Len(t, manifest.Cameras[0].Files, 1)
	require.Equal(t, packetCount, manifest.Cameras[0].Files[0].AudioFrameCount)
}
