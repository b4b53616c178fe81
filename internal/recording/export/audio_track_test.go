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
