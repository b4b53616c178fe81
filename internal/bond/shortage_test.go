package bond

import (
	"testing"
	"time"

	"github.com/stretchr/testify/assert"

	"example.com/fieldcam/internal/media"
	"example.com/fieldcam/internal/wire"
)

func TestWatchedCameraWaitsLongerForAcksOnlyUnderTheLowestLimit(t *testing.T) {
	measureStallDelay := func(kbps uint32) time.Duration {
		p, _ := newShapedPair(t)
		p.receiver.SetDemand(media.DemandWatched | media.DemandMainOnly)
		p.sender.SetRateLimit(p.now, wire.RateLimit{Kbps: kbps, CoversWatched: true, Duration: MaxRateLimitDuration})
		p.streamTracks(2*time.Second, media.TrackVideo)
		silentSince := p.now
		for p.route = routeNone; !p.sender.MissesAllAcks() && p.now.Sub(silentSince) < 2*time.Second; {
			p.streamTracks(40*time.Millisecond, media.TrackVideo)
		}
		return p.now.Sub(silentSince)
	}
	usual := measureStallDelay(0)
	assert.Equal(t, usual, measureStallDelay(500))
	assert.InDelta(t, usual+unwatchedLateAllowance, measureStallDelay(MinRateLimit/1000), float64(50*time.Millisecond))
}
