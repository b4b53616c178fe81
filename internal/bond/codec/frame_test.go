package codec

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"example.com/fieldcam/internal/media"
)

// FuzzFrameEncoding expects every frame that decodes to be unchanged by encoding and decoding it again.
func FuzzFrameEncoding(f *testing.F) {
	const sequence media.Sequence = 1 << 40
	seed := media.Frame{
		Sequence:           sequence,
		Track:              media.TrackAudio,
		Flags:              media.FlagKeyframe,
		Run:                1 << 63,
		CaptureTime:        -5,
		TimeUncertainty:    time.Hour,
		PresentationOffset: -time.Second,
	}
	f.Add(append(AppendFrameHeader(nil, &seed), "payload"...))
	f.Fuzz(func(t *testing.T, data []byte) {
		frame, err := ParseFrame(sequence, data)
		if err != nil {
			return
		}
		decoded, err := ParseFrame(sequence, append(AppendFrameHeader(nil, &frame), frame.Payload...))
		require.NoError(t, err)
		require.Equal(t, frame.Append(nil), decoded.Append(nil))
	})
}
