package core

import (
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"example.com/fieldcam/internal/media"
)

func (f *fixture) requireCaptureTimes(frames []capturedFrame, tolerance time.Duration, isEstimated bool) {
	f.t.Helper()
	require.NotEmpty(f.t, frames)
	for _, frame := range frames {
		require.NotNil(f.t, frame.received)
		require.WithinDuration(f.t, f.owner.ToClusterTime(frame.capturedAt).Time(), frame.received.CaptureTime.Time(), min(tolerance, frame.received.TimeUncertainty))
		require.Equal(f.t, isEstimated, frame.received.Flags&media.FlagEstimatedTime != 0)
	}
}

// captureRun starts a run after an hour without power, and returns the range of its frames.
func (f *fixture) captureRun(isOffline bool, wallClockError time.Duration) (first, end int) {
	first = len(f.frames)
	f.now, f.flights, f.isOffline, f.wallClockError = f.now.Add(time.Hour), nil, isOffline, wallClockError
	f.startRun()
	f.advanceTime(2 * time.Second)
	return first, len(f.frames)
}

func TestFramesFromBeforeTheFirstContactGetClusterTime(t *testing.T) {
	f := newFixture(t)
	f.captureRun(true, -72*time.Hour)
	f.core.SetWallClock(f.now, f.owner.ToClusterTime(f.now).Add(time.Hour))
	f.advanceTime(5 * time.Second)
	f.isOffline = false
	f.advanceTime(2 * time.Second)
	f.drainSpool()
	f.requireCaptureTimes(f.frames, 50*time.Millisecond, false)
}

func TestCorrectedCaptureTimeAllowsForTheSourceDelay(t *testing.T) {
	f := newFixture(t)
	f.captureRun(true, 0)
	f.isOffline = false
	f.drainSpool()
	require.GreaterOrEqual(t, f.frames[0].received.TimeUncertainty, f.core.config.SourceDelay.Duration())
}

func TestOfflineRunUsesTheLastMeasuredOffset(t *testing.T) {
	f := newFixture(t)
	f.captureRun(false, time.Minute)
	// The wall clock steps while the camera is connected.
	f.core.SetWallClock(f.now, f.owner.ToClusterTime(f.now).Add(-3*time.Hour))
	f.advanceTime(time.Second)
	first, end := f.captureRun(true, -3*time.Hour)
	f.captureRun(false, -3*time.Hour)
	f.drainSpool()
	f.requireCaptureTimes(f.frames[first:end], 50*time.Millisecond, true)
}

func TestRunsThatNeverConnectedUseTheFirstMeasuredOffset(t *testing.T) {
	f := newFixture(t)
	f.captureRun(true, 30*time.Hour)
	_, end := f.captureRun(true, 30*time.Hour)
	f.captureRun(false, 30*time.Hour)
	f.drainSpool()
	f.requireCaptureTimes(f.frames[:end], 50*time.Millisecond, true)
	f.requireCaptureTimes(f.frames[end:], 50*time.Millisecond, false)
}

func TestGPSTimeDatesAnOfflineRun(t *testing.T) {
	f := newFixture(t)
	f.captureRun(false, 0)
	first, _ := f.captureRun(true, -1000*time.Hour)
	f.core.SetGPSTime(f.now, f.owner.ToClusterTime(f.now))
	f.advanceTime(time.Second)
	end, _ := f.captureRun(false, -2000*time.Hour)
	f.drainSpool()
	f.requireCaptureTimes(f.frames[first:end], time.Millisecond, true)
}

func TestOfflineRunWithAWrongClockStaysBetweenItsNeighbors(t *testing.T) {
	for _, wallClockError := range []time.Duration{-1000 * time.Hour, 1000 * time.Hour} {
		t.Run(wallClockError.String(), func(t *testing.T) {
			f := newFixture(t)
			f.captureRun(false, 0)
			f.captureRun(true, wallClockError)
			f.captureRun(false, 0)
			f.drainSpool()
			for index := 1; index < len(f.frames); index++ {
				require.GreaterOrEqual(t, f.frames[index].received.CaptureTime, f.frames[index-1].received.CaptureTime, "frame %d", index)
			}
		})
	}
}

func TestChangeOfClusterTimeIsSlewedIn(t *testing.T) {
	f := newFixture(t)
	f.payloadSize = 100
	f.captureRun(false, 0)
	f.owner.Origin = f.owner.Origin.Add(-200 * time.Millisecond)
	f.advanceTime(25 * time.Second)
	f.drainSpool()

	for index := 1; index < len(f.frames); index++ {
		assert.InEpsilon(t, frameInterval, f.frames[index].received.CaptureTime.Sub(f.frames[index-1].received.CaptureTime), 0.011)
	}
	f.requireCaptureTimes(f.frames[len(f.frames)-1:], 50*time.Millisecond, false)
}

func TestOutageDuringTheFirstHandshakeDoesNotShiftCaptureTimes(t *testing.T) {
	for _, onlineDuration := range []time.Duration{20 * time.Millisecond, 50 * time.Millisecond, 80 * time.Millisecond} {
		t.Run(onlineDuration.String(), func(t *testing.T) {
			f := newFixture(t)
			_, end := f.captureRun(true, time.Hour)
			f.isOffline = false
			f.startRun()
			f.advanceTime(onlineDuration)
			f.isOffline = true
			f.advanceTime(8 * time.Second)
			f.isOffline = false
			f.advanceTime(2 * time.Second)
			f.drainSpool()
			f.requireCaptureTimes(f.frames[:end/2], 50*time.Millisecond, true)
			f.requireCaptureTimes(f.frames[end:], 50*time.Millisecond, false)
		})
	}
}
