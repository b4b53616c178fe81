package media

import (
	"testing"

	"github.com/stretchr/testify/require"
)

func FuzzParseCaptureGap(f *testing.F) {
	loss, pause := Loss{SeriesAudio, TimeRange{-5, 1 << 50}, 7}, Pause{SeriesAudio, TimeRange{1, 2}}
	f.Add(loss.Encode())
	f.Add(pause.Encode())
	f.Fuzz(func(t *testing.T, payload []byte) {
		if parsed, err := ParseLoss(payload); err == nil || string(payload) == string(loss.Encode()) {
			again, err := ParseLoss(parsed.Encode())
			require.NoError(t, err)
			require.Equal(t, parsed, again)
		}
		if parsed, err := ParsePause(payload); err == nil || string(payload) == string(pause.Encode()) {
			again, err := ParsePause(parsed.Encode())
			require.NoError(t, err)
			require.Equal(t, parsed, again)
		}
	})
}
