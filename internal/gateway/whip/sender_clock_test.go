package whip

import (
	"math/rand/v2"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"example.com/fieldcam/internal/media"
)

// The queues in the sender and in the network change in steps, and may stand for longer than clockWindow.
func TestCaptureTimeIsWithinItsBoundsWhateverTheQueues(t *testing.T) {
	const frameInterval, driftMargin = 40 * time.Millisecond, 5 * time.Millisecond
	for seed := range uint64(30) {
		random := rand.New(rand.NewPCG(seed, 2))
		drawDelay := func(limit time.Duration) time.Duration { return time.Duration(random.Int64N(int64(limit))) }
		origin, clockRatio := random.Uint32(), 1+(random.Float64()-0.5)*200e-6
		getTimestamp := func(at media.Instant) uint32 { return origin + uint32(at.Sub(0).Seconds()*clockRatio*videoClockRate) }
		clock, roundTrips := senderClock{clockRate: videoClockRate}, windowedMinimum{}
		uplinkDelay, downlinkDelay, senderWait := drawDelay(time.Second), drawDelay(50*time.Millisecond), time.Duration(0)
		targetDelay, targetWait := uplinkDelay, senderWait
		for index := range 5000 {
			if random.IntN(1000) == 0 {
				targetDelay, targetWait = drawDelay(3*time.Second), drawDelay(2*time.Second)
			}
			uplinkDelay += min(max(targetDelay-uplinkDelay, -frameInterval/4), frameInterval)
			senderWait += min(max(targetWait-senderWait, -frameInterval/4), frameInterval)
			captured := media.Instant(time.Duration(index) * frameInterval)
			sent := captured.Add(senderWait)
			now := sent.Add(uplinkDelay)
			clock.addPacket(now, getTimestamp(captured))
			if index%25 == 0 {
				clock.addSenderReport(now, getTimestamp(sent))
				roundTrips.addSample(now, uplinkDelay+downlinkDelay)
			}
			latest, hasReports := clock.mapTimestamp(now, getTimestamp(captured))
			roundTrip, _ := roundTrips.getMinimum(now)
			require.True(t, hasReports)
			require.LessOrEqual(t, captured, latest.Add(driftMargin), "seed %d, frame %d", seed, index)
			require.LessOrEqual(t, latest.Add(-roundTrip), captured.Add(driftMargin), "seed %d, frame %d", seed, index)
		}
	}
}

func TestDelayIsUnknownWithoutPlausibleSenderReports(t *testing.T) {
	clock := senderClock{clockRate: videoClockRate}
	var hasReports bool
	for second := range 10 {
		now, timestamp := convertMilliseconds(1000*second), uint32(second*videoClockRate)
		clock.addPacket(now, timestamp)
		clock.addSenderReport(now, timestamp+60*videoClockRate)
		var latest media.Instant
		latest, hasReports = clock.mapTimestamp(now, timestamp)
		assert.Equal(t, now, latest)
	}
	assert.False(t, hasReports)
}
