package bond

import (
	"testing"
	"time"

	"github.com/stretchr/testify/assert"

	"example.com/fieldcam/internal/media"
)

var emptySpool = SpoolUsage{FreeBytes: 1 << 30}

func newUnwatchedPair(t *testing.T) *testPair {
	p, _ := newShapedPair(t)
	p.receiver.SetDemand(0)
	p.streamTracks(time.Second, allTracks...)
	return p
}

func TestRateLimitSlowsMainVideoAndLeavesAudioLive(t *testing.T) {
	for name, test := range map[string]struct {
		rate         int
		spool        SpoolUsage
		expectedKbps int
	}{
		"ordinary limit":             {200_000, emptySpool, 200},
		"limit below minimum share":  {1, emptySpool, MinRateLimit / 1000},
		"lifted limit":               {0, emptySpool, 1000},
		"spool over half full":       {200_000, SpoolUsage{BacklogBytes: 2 << 30, FreeBytes: 1 << 30}, 1000},
		"spool full within a minute": {200_000, SpoolUsage{FreeBytes: 5 << 20}, 1000},
	} {
		t.Run(name, func(t *testing.T) {
			p := newUnwatchedPair(t)
			p.sender.SetRateLimit(p.now, RateLimit{test.rate, MaxRateLimitDuration}, test.spool)
			p.streamTracks(3*time.Second, allTracks...)
			log := p.streamTracks(5*time.Second, allTracks...)
			const kbpsPerFrame = 5000 * 8 / 1000 / 5
			frameCount := log.countFrames(media.TrackVideo, true) + log.countFrames(media.TrackVideo, false)
			assert.InDelta(t, test.expectedKbps, kbpsPerFrame*frameCount, kbpsPerFrame)
			assert.InDelta(t, 250, log.countFrames(media.TrackAudio, true), 5)
		})
	}
}

func TestReportedCapacityLeavesOutAnOutage(t *testing.T) {
	p := newUnwatchedPair(t)
	p.route = routeNone
	p.streamTracks(3*time.Second, allTracks...)
	stats := p.sender.UplinkStats(p.now)
	assert.Greater(t, stats.Capacity, stats.CaptureRate)
}

func TestRateLimitExpiresWithoutRenewal(t *testing.T) {
	p := newUnwatchedPair(t)
	p.sender.SetRateLimit(p.now, RateLimit{MinRateLimit, time.Hour}, emptySpool)
	p.streamTracks(MaxRateLimitDuration-time.Second, allTracks...)
	assert.Equal(t, MinRateLimit, p.sender.UplinkStats(p.now).RateLimit)
	p.streamTracks(3*time.Second, allTracks...)
	assert.Zero(t, p.sender.UplinkStats(p.now).RateLimit)
	assert.Less(t, p.findLiveAge(media.SeriesMain), 300*time.Millisecond)
	p.advanceUntilDurable(5 * time.Second)
}

func TestLimitedCameraGoesLiveWithinItsGOPWhenWatched(t *testing.T) {
	p := newUnwatchedPair(t)
	p.sender.SetRateLimit(p.now, RateLimit{MinRateLimit, MaxRateLimitDuration}, emptySpool)
	p.streamTracks(4400*time.Millisecond, media.TrackVideo)
	p.receiver.SetDemand(media.DemandWatched | media.DemandMainOnly)
	p.streamTracks(time.Second, media.TrackVideo)
	assert.Less(t, p.findLiveAge(media.SeriesMain), 300*time.Millisecond)
}
