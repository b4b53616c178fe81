package core

import (
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"example.com/fieldcam/internal/media"
)

func (f *fixture) listReportedLosses() (lost []media.TimeRange) {
	for _, frame := range f.otherFrames {
		if loss, err := media.ParseLoss(frame.Payload); err == nil {
			lost = append(lost, loss.Times)
		}
	}
	return lost
}

func containsTime(ranges []media.TimeRange, target media.Timestamp) bool {
	return slices.ContainsFunc(ranges, func(times media.TimeRange) bool { return times.Contains(target) })
}

func TestOverflowIsReportedAsLostAfterRestarts(t *testing.T) {
	for name, isClosed := range map[string]bool{"shutdown": true, "power loss": false} {
		t.Run(name, func(t *testing.T) {
			f := newFixture(t)
			f.config.SpoolLimit = 1_000_000
			f.captureRun(false, 0)
			f.isOffline, f.payloadSize = true, 50_000
			f.advanceTime(10500 * time.Millisecond)
			if isClosed {
				require.ErrorContains(t, f.core.Close(), "could not be written")
			}
			switchedOff := f.owner.ToClusterTime(f.now)
			f.disk, f.payloadSize = f.disk.CrashClone(vfs.CrashCloneCfg{}), 100
			f.isCapturing = false
			f.captureRun(true, 0)
			require.NoError(t, f.core.Close())
			f.isCapturing = true
			f.captureRun(false, 0)
			f.drainSpool()

			lost := f.listReportedLosses()
			require.Greater(t, len(f.listMissing()), 200)
			require.InDelta(t, len(f.listMissing()), f.owner.Status.Agent.LostFrames, gopLength)
			for index, frame := range f.frames {
				captured := f.owner.ToClusterTime(frame.capturedAt)
				// After a power loss nothing shows what was captured since the state was last saved.
				isUnrecorded := !isClosed && switchedOff.Sub(captured) <= time.Second && captured < switchedOff
				require.True(t, frame.received != nil || isUnrecorded || containsTime(lost, captured), "frame %d is neither saved nor lost", index)
			}
			require.False(t, containsTime(lost, switchedOff))

			require.NoError(t, f.core.Close())
			f.captureRun(false, 0)
			require.Zero(t, f.owner.Status.Agent.LostFrames, "an acknowledged loss is not counted again")
		})
	}
}

func TestRefusedFramesAreKeptAndBlockNoOthers(t *testing.T) {
	f := newFixture(t)
	_, refusedCount := f.captureRun(true, 0)
	// While one bit of the first run's key is flipped in the spool's memory, the owner cannot decrypt that run.
	var wrappedKey []byte
	f.config.Observer.OnSession = func(media.Instant, SessionInfo) {
		_, wrappedKey, _ = f.core.spool.Read(f.core.spool.Sendable()[0].Start)
		require.NotEmpty(t, wrappedKey)
		wrappedKey[0] ^= 1
	}
	f.captureRun(true, 0)
	f.isOffline, f.isCapturing = false, false
	f.advanceTime(10 * time.Second)
	require.Len(t, f.listMissing(), refusedCount)
	require.EqualValues(t, refusedCount, f.owner.Status.Agent.RefusedFrames)

	wrappedKey[0] ^= 1
	require.NoError(t, f.core.Close())
	f.config.Observer.OnSession = nil
	f.captureRun(false, 0)
	f.drainSpool()
	require.Empty(t, f.listMissing())
}

func TestOnlyBackfilledSeriesSurviveAPowerLoss(t *testing.T) {
	f := newFixture(t)
	f.captureRun(true, 0)
	var expected, received []string
	for index := range 50 {
		for _, track := range []media.Track{media.TrackLowVideo, media.TrackAudio, media.TrackEvent} {
			payload := fmt.Sprint(track, index)
			_, err := f.core.Capture(f.now, Sample{Track: track, Keyframe: true, Captured: f.now, Payload: []byte(payload)})
			require.NoError(t, err)
			if track != media.TrackLowVideo {
				expected = append(expected, payload)
			}
		}
		f.advanceTime(frameInterval)
	}
	f.advanceTime(time.Second)
	run := f.core.run
	f.disk = f.disk.CrashClone(vfs.CrashCloneCfg{})
	f.captureRun(false, 0)
	f.drainSpool()
	for _, frame := range f.otherFrames {
		if frame.Run == run {
			received = append(received, string(frame.Payload))
		}
	}
	require.ElementsMatch(t, expected, received)
}

func TestLostInputIsReportedAsALossNotAPause(t *testing.T) {
	f := newFixture(t)
	f.captureRun(false, 0)
	for index, step := range []time.Duration{frameInterval, frameInterval, 3 * time.Second} {
		f.advanceTime(step)
		_, err := f.core.Capture(f.now, Sample{Track: media.TrackAudio, Keyframe: true, Captured: f.now, FollowsLoss: index == 2, Payload: []byte("sound")})
		require.NoError(t, err)
	}
	lostAt := f.owner.ToClusterTime(f.now.Add(-time.Second))
	f.drainSpool()
	require.True(t, containsTime(f.listReportedLosses(), lostAt))
}

func TestTimeThatTheSourceEstimatedStaysEstimatedAfterTheFirstContact(t *testing.T) {
	f := newFixture(t)
	f.captureRun(true, 0)
	_, err := f.core.Capture(f.now, Sample{
		Track: media.TrackAudio, Keyframe: true, Captured: f.now, IsTimeEstimated: true, Uncertainty: time.Minute, Payload: []byte("sound"),
	})
	require.NoError(t, err)
	f.drainSpool()
	require.Len(t, f.otherFrames, 1)
	for _, frame := range f.otherFrames {
		require.Equal(t, media.FlagKeyframe|media.FlagEstimatedTime, frame.Flags)
		require.GreaterOrEqual(t, frame.TimeUncertainty, time.Minute)
	}
}

func TestShortLossOfInputIsAlsoReportedAsAPause(t *testing.T) {
	f := newFixture(t)
	f.captureRun(false, 0)
	for index, step := range []time.Duration{frameInterval, frameInterval, time.Second} {
		f.advanceTime(step)
		_, err := f.core.Capture(f.now, Sample{Track: media.TrackAudio, Keyframe: true, Captured: f.now, FollowsLoss: index == 2, Payload: []byte("sound")})
		require.NoError(t, err)
	}
	lostAt := f.owner.ToClusterTime(f.now.Add(-time.Second / 2))
	f.drainSpool()
	require.True(t, containsTime(f.listReportedLosses(), lostAt))
	require.True(t, containsTime(f.listReportedPauses(), lostAt))
}

func (f *fixture) listReportedPauses() (paused []media.TimeRange) {
	for _, frame := range f.otherFrames {
		if _, err := media.ParsePause(frame.Payload); err == nil && frame.Track == media.TrackEvent {
			paused = append(paused, frame.DescribedTimes())
		}
	}
	return paused
}

func TestPauseOfAnOfflineCameraWithAFullSpoolIsReportedAfterItReconnects(t *testing.T) {
	for name, startsOffline := range map[string]bool{"measured clock": false, "estimated clock": true} {
		t.Run(name, func(t *testing.T) {
			f := newFixture(t)
			f.config.SpoolLimit = 1_000_000
			f.captureRun(startsOffline, time.Hour)
			f.isOffline, f.payloadSize = true, 10_000
			f.advanceTime(10 * time.Second)
			require.True(t, f.core.Status(f.now).SpoolFull)
			pausedAt := f.owner.ToClusterTime(f.now.Add(time.Second))
			f.isCapturing = false
			f.advanceTime(3 * time.Second)
			pendingCount := f.core.PendingFrames()
			f.captureFrame()
			f.advanceTime(time.Second)
			require.Equal(t, pendingCount+1, f.core.PendingFrames(), "the pause must not take the space of alerts")
			f.drainSpool()
			require.True(t, containsTime(f.listReportedPauses(), pausedAt))
		})
	}
}

func TestPauseThatMayBeALossIsReportedAsEstimated(t *testing.T) {
	f := newFixture(t)
	f.captureRun(false, 0)
	for index, step := range []time.Duration{frameInterval, frameInterval, 7 * time.Second} {
		f.advanceTime(step)
		_, err := f.core.Capture(f.now, Sample{Track: media.TrackAudio, Keyframe: true, Captured: f.now, MayFollowLoss: index == 2, Payload: []byte("sound")})
		require.NoError(t, err)
	}
	f.drainSpool()
	require.Len(t, f.listReportedPauses(), 1)
	for _, frame := range f.otherFrames {
		require.Equal(t, frame.Track == media.TrackEvent, frame.Flags&media.FlagEstimatedTime != 0)
	}
}

func TestFramesOfAMissingSegmentAreCountedUntilTheClusterKnows(t *testing.T) {
	f := newFixture(t)
	_, frameCount := f.captureRun(true, 0)
	require.NoError(t, f.core.Close())
	names, err := f.disk.List(f.config.Directory)
	require.NoError(t, err)
	for _, name := range names {
		if strings.Contains(name, "-") {
			require.NoError(t, f.disk.Remove(f.disk.PathJoin(f.config.Directory, name)))
		}
	}
	for index, expected := range []int{frameCount, frameCount, 0} {
		f.captureRun(index == 0, 0)
		require.EqualValues(t, expected, f.core.Status(f.now).LostFrames, "run %d", index)
		require.NoError(t, f.core.Close())
	}
}
