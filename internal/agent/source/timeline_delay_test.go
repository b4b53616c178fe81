package source

import (
	"context"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"example.com/fieldcam/internal/media"
)

// deliverFrames passes count frames through emitFrames in virtual time, and stops it after the input has been silent
// for silence. getArrival gives the time from which the frame with a timestamp can be read.
func deliverFrames(t *testing.T, template timedFrame, count int, silence time.Duration, getArrival func(time.Duration) time.Duration) (frames []Frame) {
	synctest.Test(t, func(t *testing.T) {
		start, queue := time.Now(), make(chan *timedFrame, queueLength)
		config := Config{
			Now:  func() media.Instant { return media.Instant(time.Since(start)) },
			Emit: func(frame Frame) error { frames = append(frames, frame); return nil },
		}
		ctx, cancel := context.WithCancel(t.Context())
		go func() {
			defer close(queue)
			defer cancel()
			for index := range count {
				template.decodeTime, template.isFirst = time.Duration(index)*testInterval, index == 0
				time.Sleep(getArrival(template.decodeTime) - time.Since(start))
				template.arrived = config.Now()
				queue <- new(template)
			}
			time.Sleep(silence)
		}()
		require.ErrorIs(t, emitFrames(ctx, queue, config), context.Canceled)
	})
	require.Equal(t, count, len(frames))
	return frames
}

func requireMeasuredTimes(t *testing.T, frames []Frame, getExpected func(time.Duration) time.Duration) {
	for index, frame := range frames {
		require.Equal(t, getExpected(time.Duration(index)*testInterval), frame.Captured.Sub(0), "frame %d", index)
		require.False(t, frame.IsTimeEstimated, "frame %d", index)
	}
}

func getNominalTime(nominal time.Duration) time.Duration { return nominal }

func TestBacklogOfALivePipeIsDatedBack(t *testing.T) {
	for _, backlog := range []time.Duration{25 * time.Second, 2 * time.Minute} {
		frames := deliverFrames(t, timedFrame{isPiped: true, Frame: Frame{Payload: make([]byte, 7500)}}, 5000, time.Minute,
			func(nominal time.Duration) time.Duration { return max(nominal, backlog) })
		requireMeasuredTimes(t, frames, getNominalTime)
	}
}

func TestPipeWhoseLiveEdgeIsOutOfReachIsNeitherLiveNorMeasured(t *testing.T) {
	frames := deliverFrames(t, timedFrame{isPiped: true, Frame: Frame{Payload: make([]byte, 100_000)}}, 2000, time.Hour,
		func(nominal time.Duration) time.Duration { return max(nominal, time.Minute) })
	for _, frame := range frames {
		require.True(t, frame.IsTimeEstimated)
		require.Greater(t, frame.ExtraAge, 1500*time.Millisecond)
	}
}

func TestClipOnASilentPipeIsEmitted(t *testing.T) {
	for _, silence := range []time.Duration{time.Second, time.Minute} {
		frames := deliverFrames(t, timedFrame{isPiped: true}, 100, silence, func(time.Duration) time.Duration { return 0 })
		require.Equal(t, 99*testInterval, frames[99].Captured.Sub(frames[0].Captured))
	}
}

func TestClipsOnAPipeKeepTheirIntervals(t *testing.T) {
	const clipLength = 20 * time.Second
	frames := deliverFrames(t, timedFrame{isPiped: true}, 1000, time.Minute, func(nominal time.Duration) time.Duration {
		return nominal / clipLength * 10 * time.Second
	})
	require.InDelta(t, 2*clipLength, frames[999].Captured.Sub(frames[0].Captured), float64(time.Second))
}

func TestDelayedInputKeepsTheEncodersIntervals(t *testing.T) {
	const start, stall = time.Minute, 2100 * time.Millisecond
	for name, getArrival := range map[string]func(time.Duration) time.Duration{
		"two stalls": func(nominal time.Duration) time.Duration { return start + stall*min((nominal-start)/testInterval+1, 2) },
		"half rate":  func(nominal time.Duration) time.Duration { return start + min(2*(nominal-start), 6*time.Second) },
		"slow recovery": func(nominal time.Duration) time.Duration {
			return start + stall + (nominal-start)*9/10
		},
	} {
		frames := deliverFrames(t, timedFrame{}, 2500, time.Minute, func(nominal time.Duration) time.Duration {
			if nominal < start {
				return nominal
			}
			return max(nominal, getArrival(nominal))
		})
		for index, frame := range frames {
			require.InDelta(t, time.Duration(index)*testInterval, frame.Captured.Sub(0), float64(300*time.Millisecond), "%s, frame %d", name, index)
			if index > 0 {
				require.InEpsilon(t, testInterval, frame.Captured.Sub(frames[index-1].Captured), 0.11, "%s, frame %d", name, index)
			}
		}
	}
}

func TestPauseThatTheTimestampsOmitIsDatedExactly(t *testing.T) {
	for _, pause := range []time.Duration{time.Second, 20 * time.Second} {
		getArrival := func(nominal time.Duration) time.Duration { return nominal + pause*min(nominal/(5*time.Second), 1) }
		requireMeasuredTimes(t, deliverFrames(t, timedFrame{isPiped: true}, 400, time.Minute, getArrival), getArrival)
	}
}

func TestClipThatIsWrittenSlowlyKeepsItsIntervals(t *testing.T) {
	frames := deliverFrames(t, timedFrame{isPiped: true}, 750, time.Minute, func(nominal time.Duration) time.Duration { return nominal / 10 })
	require.Equal(t, 749*testInterval, frames[749].Captured.Sub(frames[0].Captured))
}

// requireNoUnmarkedDelay requires each frame that is dated over a second late to be estimated and not live.
func requireNoUnmarkedDelay(t *testing.T, frames []Frame, firstCaptured time.Duration) {
	for index, frame := range frames {
		if frame.Captured.Sub(0)-firstCaptured-time.Duration(index)*testInterval > time.Second {
			require.True(t, frame.IsTimeEstimated, "frame %d", index)
			require.Greater(t, frame.ExtraAge, 1500*time.Millisecond, "frame %d", index)
		}
	}
}

func TestNetworkBacklogThatArrivesSlowlyIsNeitherLiveNorMeasured(t *testing.T) {
	const backlog = 30 * time.Second
	frames := deliverFrames(t, timedFrame{}, 3000, time.Minute, func(nominal time.Duration) time.Duration { return max(nominal-backlog, nominal/2) })
	requireNoUnmarkedDelay(t, frames, -backlog)
	require.False(t, frames[2999].IsTimeEstimated)
}

func TestLiveVideoBehindClipsOnAPipeIsNotLive(t *testing.T) {
	const clipLength, pause = 20 * time.Second, 7 * time.Second
	frames := deliverFrames(t, timedFrame{isPiped: true}, 2000, time.Minute, func(nominal time.Duration) time.Duration {
		return min(nominal/clipLength, 2)*pause + max(0, nominal-2*clipLength)
	})
	requireNoUnmarkedDelay(t, frames[1000:], 2*pause)
}

func TestKeyframeOfANewEncoderOnAPipeFollowsNoLoss(t *testing.T) {
	template := timedFrame{isPiped: true, Frame: Frame{Keyframe: true, FollowsLoss: true}}
	require.False(t, deliverFrames(t, template, 100, time.Minute, getNominalTime)[99].FollowsLoss)
}

func TestAudioGoesOnAfterTheVideoEndsWithHeldPictures(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		start, queue := time.Now(), make(chan *timedFrame, queueLength)
		var emittedCount atomic.Int64
		config := Config{
			Now:  func() media.Instant { return media.Instant(time.Since(start)) },
			Emit: func(Frame) error { emittedCount.Add(1); return nil },
		}
		go func() { _ = emitFrames(t.Context(), queue, config) }() // It ends with the test.
		t.Cleanup(func() { close(queue) })
		const onTimeCount, lateIndex, audioCount = 100, 150, 500
		for index := range audioCount {
			frame := timedFrame{decodeTime: time.Duration(index) * testInterval, arrived: config.Now(), isFirst: index == 0, followsPicture: true}
			if picture := frame; index < onTimeCount || index == lateIndex {
				picture.decodeTime = min(picture.decodeTime, onTimeCount*testInterval)
				queue <- &picture
			}
			frame.Track = media.TrackAudio
			queue <- &frame
			time.Sleep(testInterval)
		}
		require.EqualValues(t, onTimeCount+1+audioCount, emittedCount.Load())
	})
}
