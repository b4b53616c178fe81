package rtsp

import (
	"testing"
	"time"

	"github.com/bluenviron/gortsplib/v5"
	"github.com/stretchr/testify/require"

	"example.com/fieldcam/internal/media"
)

func TestAudioThatHasStoppedIsNotDescribed(t *testing.T) {
	const age = 30 * time.Second
	s := startFeedServer(t)
	s.publishKeyframe(1, 0)
	frame := media.Frame{
		Camera: 1, Track: media.TrackAudio, Flags: media.FlagKeyframe, CaptureTime: media.NewTimestamp(time.Now().Add(-age)),
		Sequence: media.NewSequence(media.NewIncarnation(1, 0).WithSeries(media.SeriesAudio), 0),
		Payload:  media.AudioPacket{Codec: media.CodecMuLaw, ChannelCount: 1, SampleRate: 8000, Data: make([]byte, 160)}.Append(nil),
	}
	s.hub.Publish(1, media.Delivery{Frame: frame, Live: true, EarliestCapture: media.Now().Add(-age)})
	session, _, err := connectReader(t, s.url, gortsplib.TunnelNone).Describe(s.url)
	require.NoError(t, err)
	require.Len(t, session.Medias, 1, "the description has a track whose last frame is %v old", age)
}
