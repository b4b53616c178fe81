package media

import (
	"testing"

	"github.com/stretchr/testify/require"
)

func FuzzParseCaptureGap(f *testing.F) {
	loss, idle := Loss{SeriesAudio, TimeRange{-5, 1 << 50}, 7}, Idle{TimeRange{1, 2}}
	f.Add(loss.Encode())
	f.Add(idle.Encode())
	f.Fuzz(func(t *testing.T, payload []byte) {
		if parsed, err := ParseLoss(payload); err == nil || string(payload) == string(loss.Encode()) {
			again, err := ParseLoss(parsed.Encode())
			require.NoError(t, err)
			require.Equal(t, parsed, again)
		}
		if parsed, err := ParseIdle(payload); err == nil || string(payload) == string(idle.Encode()) {
			again, err := ParseIdle(parsed.Encode())
			require.NoError(t, err)
			require.Equal(t, parsed, again)
		}
	})
}
