package bond

import (
	"testing"
	"time"

	"github.com/stretchr/testify/assert"

	"example.com/fieldcam/internal/media"
	"example.com/fieldcam/internal/wire"
)

func newUnwatchedPair(t *testing.T) *testPair {
	p, _ := newShapedPair(t)
	p.receiver.SetDemand(0)
	p.streamTracks(time.Second, allTracks...)
	return p
}

func TestRateLimitSlowsMainVideoAndLeavesAudioLive(t *testing.T) {
	for name, test := range map[string]struct {
		kbps, urgentKbps        uint32
		backlogBytes, freeBytes int64
		expectedKbps            int
	}{
		"ordinary limit":             {200, 400, 0, 1 << 30, 200},
		"limit below minimum share":  {1, 1, 0, 1 << 30, MinRateLimit / 1000},
		"lifted limit":               {0, 0, 0, 1 << 30, 1000},
		"spool below a tenth":        {200, 400, 9 << 30, 91 << 30, 200},
		"spool at a tenth":           {200, 400, 10 << 30, 90 << 30, 400},
		"spool full within a minute": {200, 400, 0, 5 << 20, 400},
		"node gives no urgent rate":  {200, 0, 10 << 30, 90 << 30, 1000},
	} {
		t.Run(name, func(t *testing.T) {
			p := newUnwatchedPair(t)
			p.sender.SetSpoolUsage(p.now, test.backlogBytes, test.freeBytes)
			p.sender.SetRateLimit(p.now, wire.RateLimit{Kbps: test.kbps, UrgentKbps: test.urgentKbps, Duration: MaxRateLimitDuration})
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
	p.sender.SetRateLimit(p.now, wire.RateLimit{Kbps: MinRateLimit / 1000, Duration: time.Hour})
	p.streamTracks(MaxRateLimitDuration-time.Second, allTracks...)
	assert.Equal(t, MinRateLimit, p.sender.UplinkStats(p.now).RateLimit)
	p.streamTracks(3*time.Second, allTracks...)
	assert.Zero(t, p.sender.UplinkStats(p.now).RateLimit)
	assert.Less(t, p.findLiveAge(media.SeriesMain), 300*time.Millisecond)
	p.advanceUntilDurable(5 * time.Second)
}

func TestLimitedCameraGoesLiveWithinItsGOPWhenWatched(t *testing.T) {
	p := newUnwatchedPair(t)
	p.sender.SetRateLimit(p.now, wire.RateLimit{Kbps: MinRateLimit / 1000, Duration: MaxRateLimitDuration})
	p.streamTracks(4400*time.Millisecond, media.TrackVideo)
	p.receiver.SetDemand(media.DemandWatched | media.DemandMainOnly)
	p.streamTracks(time.Second, media.TrackVideo)
	assert.Less(t, p.findLiveAge(media.SeriesMain), 300*time.Millisecond)
}

func TestLimitGoesToLiveVideoBeforeBackfill(t *testing.T) {
	const watched = media.DemandWatched | media.DemandEitherRate
	for name, test := range map[string]struct {
		limit                                  wire.RateLimit
		demand                                 media.Demand
		liveTrack                              media.Track
		expectedLiveKbps, expectedBackfillKbps int
	}{
		"above the video's rate": {wire.RateLimit{Kbps: 1400}, 0, media.TrackVideo, 1000, 400},
		"watched":                {wire.RateLimit{Kbps: 400, CoversWatched: true}, watched, media.TrackVideo, 1000, MinRateLimit / 1000},
		"forced to the low rate": {wire.RateLimit{Kbps: 400, CoversWatched: true, ForcesLowRate: true}, watched, media.TrackLowVideo, 0, 400},
		"a viewer takes no low rate": {
			wire.RateLimit{Kbps: 400, CoversWatched: true, ForcesLowRate: true}, media.DemandWatched | media.DemandMainOnly,
			media.TrackVideo, 1000, MinRateLimit / 1000,
		},
	} {
		t.Run(name, func(t *testing.T) {
			p := newUnwatchedPair(t)
			p.sender.SetRateLimit(p.now, wire.RateLimit{Kbps: 1, Duration: MaxRateLimitDuration})
			p.streamTracks(9*time.Second, allTracks...)
			test.limit.Duration = MaxRateLimitDuration
			p.sender.SetRateLimit(p.now, test.limit)
			p.receiver.SetDemand(test.demand)
			p.streamTracks(3*time.Second, allTracks...)
			log := p.streamTracks(5*time.Second, allTracks...)
			const kbpsPerFrame = 5000 * 8 / 1000 / 5
			assert.Positive(t, log.countFrames(test.liveTrack, true))
			assert.InDelta(t, test.expectedLiveKbps, kbpsPerFrame*log.countFrames(media.TrackVideo, true), 2*kbpsPerFrame)
			assert.InDelta(t, test.expectedBackfillKbps, kbpsPerFrame*log.countFrames(media.TrackVideo, false), 3*kbpsPerFrame)
		})
	}
}

func TestRateLimitDoesNotDelayASpooledEvent(t *testing.T) {
	p := newUnwatchedPair(t)
	p.sender.SetRateLimit(p.now, wire.RateLimit{Kbps: MinRateLimit / 1000, Duration: MaxRateLimitDuration, CoversWatched: true})
	p.streamTracks(3*time.Second, allTracks...)
	const eventCount = 100
	for range eventCount {
		p.captureFrame(media.TrackEvent, 200, media.FlagKeyframe)
	}
	p.startSession(Session{})
	log := p.streamTracks(time.Second, allTracks...)
	assert.Equal(t, eventCount, log.countFrames(media.TrackEvent, false))
}
