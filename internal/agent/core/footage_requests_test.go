package core

import (
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"example.com/fieldcam/internal/agent/spool"
	"example.com/fieldcam/internal/media"
	"example.com/fieldcam/internal/wire"
)

func TestRequestUploadsItsPeriodFromTheKeyframeAndNothingElse(t *testing.T) {
	f := newOnDemandFixture(t)
	f.startIdleRun()
	f.advanceTime(time.Minute)
	require.NoError(t, f.core.Close())
	f.now = f.now.Add(3 * time.Second)
	restart := len(f.frames)
	f.startIdleRun()
	f.advanceTime(30 * time.Second)

	first, end := restart-10*gopLength+gopLength/2, restart+10*gopLength+gopLength/2
	f.requestFrames(7, first, end)
	f.advanceUntil(10*time.Second, func() bool { return f.owner.IsUploaded(7) })
	keyframe := first / gopLength * gopLength
	assert.Equal(t, end-keyframe, f.countReceived(keyframe, end))
	assert.Zero(t, f.countReceived(gopLength, keyframe)+f.countReceived(end+3, len(f.frames)))
	progress := f.getUpload().Requests[0]
	assert.Zero(t, progress.RemainingKiB)
	assert.InEpsilon(t, (end-keyframe)*f.payloadSize/1024, progress.TotalKiB, 0.1)
	f.advanceUntil(3*time.Second, func() bool { return f.getUpload().IsIdle })
}

func TestRequestOvertakesTheBacklogOfAContinuousCameraAcrossAFailover(t *testing.T) {
	f := newFixture(t)
	f.owner.Demand, f.isOffline = 0, true
	f.startRun()
	f.advanceTime(5 * time.Minute)
	first, end := 200*gopLength, 260*gopLength
	f.requestFrames(1, first, end)
	f.isOffline = false
	f.advanceUntil(10*time.Second, func() bool { return f.countReceived(first, end) > 100 })
	f.owner.RestartNodes()
	f.advanceUntil(20*time.Second, func() bool { return f.countReceived(first, end) == end-first })
	assert.Less(t, f.countReceived(0, first-gopLength), 200)
	f.advanceUntil(time.Second, func() bool { return f.owner.IsUploaded(1) })
	f.drainSpool()
	assert.Empty(t, f.listMissing())
}

func TestRequestThatEndsNowWaitsForItsLastFrames(t *testing.T) {
	f := newOnDemandFixture(t)
	f.startIdleRun()
	f.advanceTime(10*time.Second + 200*time.Millisecond)
	first, end := len(f.frames)-5*gopLength, len(f.frames)-1
	f.requestFrames(1, first, end)
	f.advanceUntil(5*time.Second, func() bool { return f.owner.IsUploaded(1) })
	assert.Equal(t, end-first, f.countReceived(first, end))
}

func TestRequestWithoutFootageCompletesAndWithheldFootageBlocksOne(t *testing.T) {
	f := newOnDemandFixture(t)
	f.startIdleRun()
	f.advanceTime(20 * time.Second)
	start := f.owner.ToClusterTime(f.frames[0].capturedAt)
	f.owner.Directive.Requests = []wire.FootageRequest{{ID: 1, Start: start.Add(-time.Hour), End: start.Add(-time.Minute)}}
	f.owner.SetWithheld(media.TimeRange{Start: start.Add(12 * time.Second), End: start.Add(13 * time.Second)})
	f.requestFrames(2, 10*gopLength, 15*gopLength)
	f.advanceTime(8 * time.Second)
	assert.True(t, f.owner.IsUploaded(1))
	assert.False(t, f.owner.IsUploaded(2))
	assert.Equal(t, wire.RequestBlocked, f.getUpload().Requests[1].State)
	assert.True(t, f.getUpload().IsIdle)
}

func TestHoldIntoTheFutureUploadsNewFootageUntilItsEnd(t *testing.T) {
	f := newOnDemandFixture(t)
	f.startIdleRun()
	now, first := f.owner.ToClusterTime(f.now), len(f.frames)+10*framesPerSecond
	f.owner.Directive.Requests = []wire.FootageRequest{{Start: now.Add(10 * time.Second), End: now.Add(30 * time.Second)}}
	f.owner.ReviewCamera()
	f.advanceTime(time.Minute)
	end := first + 20*framesPerSecond
	assert.Equal(t, end-first, f.countReceived(first, end))
	assert.Zero(t, f.countReceived(gopLength, first-gopLength)+f.countReceived(end+gopLength, len(f.frames)))
	assert.True(t, f.getUpload().IsIdle)
}

func TestAlertGoesLiveAndUploadsTheMinutesBeforeIt(t *testing.T) {
	f := newOnDemandFixture(t)
	f.startIdleRun()
	f.advanceTime(3 * time.Minute)
	alert := len(f.frames)
	f.captureAlert()
	assert.Less(t, f.advanceUntil(time.Second, f.isLive), 500*time.Millisecond)
	f.advanceTime(30 * time.Second)
	first := alert - int(spool.AlertLeadDuration/frameInterval)
	assert.Equal(t, alert-first, f.countReceived(first, alert))
	assert.Zero(t, f.countReceived(gopLength, first-2*gopLength))
	assert.True(t, f.getUpload().IsIdle)
	assert.Empty(t, f.core.spool.ListAlertPeriods())
}

func TestOfflineAlertUploadsItsPeriodAfterARestart(t *testing.T) {
	f := newOnDemandFixture(t)
	f.startIdleRun()
	f.advanceTime(20 * time.Second)
	f.isOffline = true
	f.captureAlert()
	f.advanceTime(30 * time.Second)
	end := len(f.frames) - framesPerSecond
	f.isOffline = false
	f.startRun()
	f.advanceTime(20 * time.Second)
	assert.Equal(t, end, f.countReceived(0, end))
	assert.True(t, f.getUpload().IsIdle)
}
