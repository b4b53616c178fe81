package bond

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"example.com/fieldcam/internal/bond/codec"
	"example.com/fieldcam/internal/media"
	"example.com/fieldcam/internal/wire"
)

const (
	// The capacities are in kbit/s per path, for a main video of 1,000 kbit/s and a low-rate one of 100.
	ampleKbps, scarceKbps = 2000, 250
	frameInterval         = 40 * time.Millisecond
	framesPerGOP          = 50
)

var allTracks = []media.Track{media.TrackVideo, media.TrackLowVideo, media.TrackAudio}

func (p *testPair) submitTrack(track media.Track, size int, flags media.Flags) {
	p.sender.Submit(p.now, LiveFrame{Frame: *p.captureFrame(track, size, flags), CapturedAt: p.now})
}

// streamTracks submits the videos with different GOP phases, and audio every 20 ms as Opus does.
// It returns the deliveries of that time.
func (p *testPair) streamTracks(duration time.Duration, tracks ...media.Track) deliveryLog {
	sizes := map[media.Track]int{media.TrackVideo: 5000, media.TrackLowVideo: 500, media.TrackAudio: 80}
	firstDelivery := len(p.deliveries)
	for step := range duration / (frameInterval / 2) {
		for _, track := range tracks {
			counter := len(*p.selectFrames(track.Series()))
			switch {
			case track.IsVideo() && step%2 == 1:
			case !track.IsVideo() || counter == 0 || counter%framesPerGOP == 10*int(track):
				p.submitTrack(track, sizes[track], media.FlagKeyframe)
			default:
				p.submitTrack(track, sizes[track], 0)
			}
		}
		p.advance(frameInterval / 2)
	}
	return p.deliveries[firstDelivery:]
}

type deliveryLog []media.Delivery

func (l deliveryLog) countFrames(track media.Track, isLive bool) int {
	return len(slices.DeleteFunc(slices.Clone(l), func(d media.Delivery) bool { return d.Track != track || d.Live != isLive }))
}

// findLiveAge returns the age of the newest live frame of series.
func (p *testPair) findLiveAge(series media.Series) time.Duration {
	require.NotZero(p.t, p.lastLive[series], "series %d has no live frame", series)
	return p.now.Sub(media.Instant((*p.selectFrames(series))[p.lastLive[series].Counter()].CaptureTime))
}

// newShapedPair returns a pair that has streamed for 3 s on paths that each serve a queue at *kbps.
func newShapedPair(t *testing.T) (p *testPair, kbps *int) {
	p, kbps = newConnectedPair(t), new(ampleKbps)
	var busyUntil [testPathCount]media.Instant
	p.route = func(packet wire.Packet, isUplink bool) []time.Duration {
		if !isUplink {
			return routeAll(packet, isUplink)
		}
		serviceTime := time.Duration(8*(len(packet.Payload)+codec.LinkOverhead)) * time.Millisecond / time.Duration(*kbps)
		busyUntil[packet.Path] = max(busyUntil[packet.Path], p.now).Add(serviceTime)
		return []time.Duration{busyUntil[packet.Path].Sub(p.now) + testDelay}
	}
	p.streamTracks(3*time.Second, allTracks...)
	return p, kbps
}

func TestLowRateReplacesMainVideoOnlyWhileCapacityIsShort(t *testing.T) {
	p, kbps := newShapedPair(t)
	assert.False(t, p.sender.UplinkStats(p.now).IsLowRate)
	assert.Zero(t, p.sender.fallback.flapPenalty.value, "a fallback has ended")

	*kbps = scarceKbps
	p.streamTracks(4*time.Second, allTracks...)
	log := p.streamTracks(4*time.Second, allTracks...)
	assert.True(t, p.sender.UplinkStats(p.now).IsLowRate)
	assert.Less(t, p.findLiveAge(media.SeriesLow), 200*time.Millisecond)
	assert.Zero(t, log.countFrames(media.TrackVideo, true))
	assert.Greater(t, log.countFrames(media.TrackVideo, false), 15)

	*kbps = ampleKbps
	p.streamTracks(3*time.Second, allTracks...)
	for range 2 * time.Second / frameInterval {
		p.streamTracks(frameInterval, allTracks...)
		assert.False(t, p.sender.UplinkStats(p.now).IsLowRate)
	}
	assert.Less(t, p.findLiveAge(media.SeriesMain), 200*time.Millisecond)

	p.advanceUntilDurable(5 * time.Second)
	log = p.deliveries
	assert.Equal(t, len(p.otherFrames[media.SeriesAudio]), log.countFrames(media.TrackAudio, true))
	assert.Equal(t, len(p.frames), log.countFrames(media.TrackVideo, true)+log.countFrames(media.TrackVideo, false))
}

func TestDemandSelectsTheLiveVideos(t *testing.T) {
	const either = media.DemandWatched | media.DemandEitherRate
	for name, test := range map[string]struct {
		demand                  media.Demand
		kbps                    int
		expectsMain, expectsLow bool
	}{
		"no viewer":                      {0, scarceKbps, true, false},
		"only viewers of main video":     {media.DemandWatched | media.DemandMainOnly, scarceKbps, true, false},
		"viewers of both kinds":          {either | media.DemandMainOnly, scarceKbps, true, true},
		"a slow viewer of a fast camera": {either | media.DemandLow, ampleKbps, true, true},
		"a slow viewer of a slow camera": {either | media.DemandLow, scarceKbps, false, true},
	} {
		t.Run(name, func(t *testing.T) {
			p, kbps := newShapedPair(t)
			*kbps = test.kbps
			p.receiver.SetDemand(test.demand)
			p.streamTracks(4*time.Second, allTracks...)
			log := p.streamTracks(4*time.Second, allTracks...)
			assert.Equal(t, test.expectsMain, log.countFrames(media.TrackVideo, true) > 0)
			assert.Equal(t, test.expectsLow, log.countFrames(media.TrackLowVideo, true) > 0)
			assert.Less(t, p.findLiveAge(media.SeriesAudio), 300*time.Millisecond)
		})
	}
}

func TestStandbyIsSentOnlyToAViewerWithCapacityToSpare(t *testing.T) {
	for name, suspendStandby := range map[string]func(*testPair){
		"no viewer":                  func(p *testPair) { p.receiver.SetDemand(0) },
		"only viewers of main video": func(p *testPair) { p.receiver.SetDemand(media.DemandWatched | media.DemandMainOnly) },
		"urgent backlog":             func(p *testPair) { p.sender.SetSpoolUsage(p.now, 1, 0) },
		"rate limit":                 func(p *testPair) { p.sender.SetRateLimit(p.now, wire.RateLimit{Kbps: 9000, Duration: time.Hour}) },
	} {
		t.Run(name, func(t *testing.T) {
			p, _ := newShapedPair(t)
			assert.Less(t, p.findLiveAge(media.SeriesLow), 200*time.Millisecond)
			suspendStandby(p)
			p.streamTracks(200*time.Millisecond, allTracks...)
			log := p.streamTracks(3*time.Second, allTracks...)
			assert.Zero(t, log.countFrames(media.TrackLowVideo, true)+log.countFrames(media.TrackLowVideo, false))
		})
	}
}

func TestAudioStaysLiveOnLinksNarrowerThanTheLowRate(t *testing.T) {
	p, kbps := newShapedPair(t)
	*kbps = 50
	p.streamTracks(6*time.Second, allTracks...)
	log := p.streamTracks(6*time.Second, allTracks...)
	assert.Zero(t, log.countFrames(media.TrackAudio, false))
	assert.Less(t, p.findLiveAge(media.SeriesAudio), time.Second)
}

func TestMainVideoGoesLiveAgainWhenTheLowSourceStops(t *testing.T) {
	p, kbps := newShapedPair(t)
	*kbps = scarceKbps
	p.streamTracks(4*time.Second, allTracks...)
	require.True(t, p.sender.UplinkStats(p.now).IsLowRate)
	assert.Positive(t, p.streamTracks(2*time.Second, media.TrackVideo).countFrames(media.TrackVideo, true))
}

func TestLowRateStandsInForAMainSourceThatStops(t *testing.T) {
	p, _ := newShapedPair(t)
	p.streamTracks(2*time.Second, media.TrackLowVideo)
	assert.Less(t, p.findLiveAge(media.SeriesLow), 200*time.Millisecond)
	p.streamTracks(time.Second, allTracks...)
	assert.False(t, p.sender.UplinkStats(p.now).IsLowRate)
}

func TestLongLowRateGOPCausesNoFallbackOnAnAmpleLink(t *testing.T) {
	p, _ := newShapedPair(t)
	// An urgent backlog suspends the standby, so the GOP stays queued.
	p.sender.SetSpoolUsage(p.now, 1, 0)
	for range 500 {
		p.submitTrack(media.TrackLowVideo, 2500, 0)
		p.streamTracks(frameInterval, media.TrackVideo)
	}
	assert.Greater(t, p.findLiveAge(media.SeriesLow), 499*frameInterval)
}

func TestEventsStayLiveWhileTheOwnerShedsLoad(t *testing.T) {
	p := newUnwatchedPair(t)
	p.exhaustLiveCredit()
	p.receiver.SetBackfillPaused(true)
	p.advance(time.Second)
	p.submitTrack(media.TrackEvent, 100, media.FlagKeyframe)
	p.advance(200 * time.Millisecond)
	assert.NotZero(t, p.lastLive[media.SeriesEvent])
}

func TestHeldFramesAreUploadedWhenCaptureStops(t *testing.T) {
	p, kbps := newShapedPair(t)
	*kbps = scarceKbps
	p.streamTracks(4*time.Second, allTracks...)
	require.True(t, p.sender.UplinkStats(p.now).IsLowRate)
	p.advanceUntilDurable(9 * time.Second)
}

func TestNewSessionResumesEverySeriesWithoutAGap(t *testing.T) {
	p, kbps := newShapedPair(t)
	*kbps = scarceKbps
	p.streamTracks(4*time.Second, allTracks...)
	shaped := p.route
	p.route = routeNone
	p.streamTracks(400*time.Millisecond, allTracks...)
	p.route = shaped
	p.startSession(Session{})
	before := p.lastLive
	log := p.streamTracks(2*time.Second, allTracks...)
	for _, track := range []media.Track{media.TrackLowVideo, media.TrackAudio} {
		assert.Less(t, p.findLiveAge(track.Series()), 300*time.Millisecond)
		assert.EqualValues(t, p.lastLive[track.Series()]-before[track.Series()], log.countFrames(track, true))
	}
}

func TestLowRateFramesAreNotResentForLackOfADurableAck(t *testing.T) {
	p := newConnectedPair(t)
	p.receiver.SetDemand(media.AllDemands)
	p.onDeliver = func(sequences media.SequenceRange) {
		if sequences.Start%2 == 0 {
			p.receiver.MarkDropped(p.now, sequences)
		}
	}
	p.streamTracks(time.Second, media.TrackLowVideo)
	p.advance(3 * durableTimeout)
	assert.Len(t, p.deliveries, 25)
}

func TestBackfillSendsEventsAndAudioBeforeVideo(t *testing.T) {
	p := newTestPair(t, 64<<20)
	for _, track := range []media.Track{media.TrackVideo, media.TrackAudio, media.TrackEvent} {
		p.captureFrame(track, 100, media.FlagKeyframe)
	}
	p.startSession(Session{})
	p.advanceUntilDurable(time.Second)
	for index, track := range []media.Track{media.TrackEvent, media.TrackAudio, media.TrackVideo} {
		assert.Equal(t, track, p.deliveries[index].Track)
	}
}

func TestRefusedFramesDoNotBlockTheBacklog(t *testing.T) {
	const refusedCount, validCount = 60, 100
	p := newTestPair(t, 64<<20)
	for range refusedCount + validCount {
		p.spoolFrame(6000, 0)
	}
	p.onDeliver = func(sequences media.SequenceRange) {
		if sequences.Start < firstSequence+refusedCount {
			p.receiver.MarkRefused(p.now, sequences, media.RefusedUndecryptable)
		} else {
			p.storeFrames(sequences)
		}
	}
	p.startSession(Session{})
	p.advance(5 * time.Second)
	assert.EqualValues(t, validCount, p.stored.Count())
	assert.Len(t, p.deliveries, refusedCount+validCount)
	assert.Len(t, p.refusals, refusedCount)
	p.advance(3 * durableTimeout)
	assert.Len(t, p.deliveries, refusedCount+validCount)
	assert.Equal(t, media.RefusedUndecryptable, p.refusals[firstSequence])
}
