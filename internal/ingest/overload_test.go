package ingest

import (
	"testing"
	"time"

	"github.com/prometheus/client_golang/prometheus/testutil"
	"github.com/stretchr/testify/require"

	"example.com/fieldcam/internal/media"
	"example.com/fieldcam/internal/wire"
)

func TestShedderDropsBackfillFirstAndRecovers(t *testing.T) {
	var s shedder
	var now media.Instant
	observeFor := func(duration time.Duration, delay time.Duration) (shedCount int) {
		for range int(duration / minPollInterval) {
			now = now.Add(minPollInterval)
			s.observe(now, 1, delay)
		}
		for camera := range media.CameraID(100) {
			if s.shedsLive(now, camera, time.Hour) {
				shedCount++
			}
		}
		return shedCount
	}
	observeFor(minPollInterval, time.Second)
	observeFor(shedWindow, 0)
	require.Zero(t, s.getLevel(), "a single pause")
	require.Zero(t, observeFor(5*shedWindow, liveTargetDelay))
	require.True(t, s.shedsBackfill(0, 0))
	require.False(t, s.shedsBackfill(media.Instant(rotationPeriod-1), 0), "later in the rotation")
	require.Zero(t, observeFor(time.Minute, liveTargetDelay), "pausing backfill is enough")
	require.Equal(t, 100, observeFor(time.Minute, time.Second))
	require.Zero(t, observeFor(time.Minute, 0))
	require.Zero(t, s.getLevel())
}

func TestEveryCameraBackfillsInEachRotationOfAnOverload(t *testing.T) {
	var s shedder
	s.level.Store(maxShedLevel * levelUnit)
	for camera := range media.CameraID(500) {
		isAdmitted := false
		for now := time.Duration(0); now < rotationPeriod; now += policyInterval {
			isAdmitted = isAdmitted || !s.shedsBackfill(media.Instant(now), camera)
		}
		require.True(t, isAdmitted, "camera %d", camera)
	}
}

func TestFailoverBrieflyShedsOnlyNewSessions(t *testing.T) {
	var s shedder
	s.pauseBackfill()
	require.True(t, s.shedsLive(0, testCamera, 0))
	require.False(t, s.shedsLive(0, testCamera, 2*newSessionAge))
	for now := time.Duration(0); now < 2*time.Second; now += minPollInterval {
		s.observe(media.Instant(now), 1, 0)
	}
	require.False(t, s.shedsLive(0, testCamera, 0))
}

func TestAckClockFollowsOnlyALastingDelayAndNeverStops(t *testing.T) {
	var clock ackClock
	advanceFor := func(duration, queueDelay time.Duration) time.Duration {
		for range duration / minPollInterval {
			previous := clock.getTime()
			clock.advance(clock.updatedAt.Add(minPollInterval), queueDelay)
			require.Greater(t, clock.getTime(), previous)
		}
		return clock.lag
	}
	require.Less(t, advanceFor(minPollInterval, time.Minute), minPollInterval)
	require.Equal(t, 300*time.Millisecond, advanceFor(time.Second, 300*time.Millisecond+toleratedQueueDelay))
	require.Zero(t, advanceFor(3*time.Second, toleratedQueueDelay))
}

func TestQueuedDatagramsOfAnUnwatchedCameraAreHandled(t *testing.T) {
	f := newFixture(t)
	f.isUnwatched.Store(true)
	p := f.dialPath(edgeIndex)
	result := p.completeHandshake(f.key, enrolledHello)
	sh := f.services[ownerIndex].getShard(testCamera)
	var number wire.PacketNumber
	sealPacket := func() []byte {
		number++
		data, err := result.keys.Seal(nil, wire.Packet{Number: number})
		require.NoError(t, err)
		return data
	}
	for isQueueing := false; !isQueueing; {
		require.Less(t, int(number), int(testTimeout/retryInterval))
		p.sendUntilDropped(sealPacket(), ownerIndex, dropReplayed)
		sh.mutex.Lock()
		isQueueing = sh.cameras[testCamera].isQueueing
		sh.mutex.Unlock()
	}
	p.sendUntilDropped(sealPacket(), ownerIndex, dropReplayed)
	require.Zero(t, testutil.ToFloat64(sh.metrics.drops[dropUnknownSession]))
	corrupt := sealPacket()
	corrupt[len(corrupt)-1]++
	p.sendUntilDropped(corrupt, ownerIndex, dropUnknownSession)
}
