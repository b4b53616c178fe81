package source

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"example.com/fieldcam/internal/media"
)

func TestSourcesThatShareAClockAreAligned(t *testing.T) {
	const interval, ms = 40 * time.Millisecond, time.Millisecond
	for name, test := range map[string]struct{ mainLatency, lowLatency, lowClockError, expectedMain, expectedLow time.Duration }{
		"slow main encoder": {200 * ms, 50 * ms, 0, 50 * ms, 50 * ms},
		"slow low encoder":  {50 * ms, 300 * ms, 0, 50 * ms, 50 * ms},
		"unrelated clocks":  {200 * ms, 50 * ms, time.Hour, 200 * ms, 50 * ms},
	} {
		var aligner Aligner
		var latest [media.TrackCount]media.Instant
		var elapsed time.Duration
		addFrame := func(track media.Track, latency, clockError time.Duration) {
			frame := Frame{Track: track, Captured: media.Instant(elapsed + latency), cameraTime: time.Unix(0, int64(elapsed+clockError))}
			captured := aligner.AlignFrame(frame)
			require.Greater(t, captured, latest[track], name)
			latest[track] = captured
		}
		for range 200 {
			elapsed += interval
			addFrame(media.TrackVideo, test.mainLatency, 0)
			addFrame(media.TrackAudio, test.mainLatency, 0)
			addFrame(media.TrackLowVideo, test.lowLatency, test.lowClockError)
		}
		require.Equal(t, test.expectedMain, latest[media.TrackVideo].Sub(0)-elapsed, name)
		require.Equal(t, test.expectedLow, latest[media.TrackLowVideo].Sub(0)-elapsed, name)
		require.Equal(t, latest[media.TrackVideo], latest[media.TrackAudio], name)
	}
}
