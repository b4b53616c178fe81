package source

import (
	"cmp"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"example.com/fieldcam/internal/media"
)

const testInterval = 40 * time.Millisecond

// stampFrames returns the capture times of count frames. describe gets each frame's nominal time and
// returns its timestamp and its arrival time.
func stampFrames(
	t *testing.T, template timedFrame, count int, describe func(nominal time.Duration) (timestamp, arrival time.Duration),
) []time.Duration {
	var line timeline
	var frames []*timedFrame
	for index := range count {
		timestamp, arrival := describe(time.Duration(index) * testInterval)
		template.decodeTime, template.arrived, template.isFirst = timestamp, media.Instant(arrival), index == 0
		frames = append(frames, new(template))
		line.addFrame(frames[index])
	}
	line.endBurst(template.isPiped)
	var times []time.Duration
	for _, frame := range frames {
		times = append(times, frame.Captured.Sub(0))
	}
	require.Len(t, times, count)
	require.IsIncreasing(t, times)
	return times
}

func TestArrivalJitterDoesNotReachCaptureTimes(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 2))
	times := stampFrames(t, timedFrame{}, 500, func(nominal time.Duration) (time.Duration, time.Duration) {
		return nominal + time.Hour, nominal + time.Duration(random.Int64N(int64(testInterval)))
	})
	for index := 1; index < len(times); index++ {
		assert.InEpsilon(t, testInterval, times[index]-times[index-1], 0.1)
	}
}

func TestInitialBurstIsDatedBackAndAddsNoDelay(t *testing.T) {
	times := stampFrames(t, timedFrame{isPiped: true}, 300, func(nominal time.Duration) (time.Duration, time.Duration) {
		return nominal, max(nominal, 5*time.Second)
	})
	for index, captured := range times {
		assert.Equal(t, time.Duration(index)*testInterval, captured)
	}
}

func TestRecordingOnAPipeIsPlayedInRealTime(t *testing.T) {
	for _, count := range []int{50, 2000} {
		times := stampFrames(t, timedFrame{isPiped: true}, count, func(nominal time.Duration) (time.Duration, time.Duration) {
			return nominal, 0
		})
		for index, captured := range times {
			require.Equal(t, time.Duration(index)*testInterval, captured)
		}
	}
}

func TestOneStallDoesNotMakeARecordingLookLive(t *testing.T) {
	times := stampFrames(t, timedFrame{isPiped: true}, 1000, func(nominal time.Duration) (time.Duration, time.Duration) {
		return nominal, min(nominal/time.Second, 1) * time.Second
	})
	assert.Equal(t, 999*testInterval, times[999]-times[0])
}

func TestCaptureTimesFollowTheAgentsClock(t *testing.T) {
	const eventAt = time.Minute
	jumpBy := func(step time.Duration) func(time.Duration) time.Duration {
		return func(nominal time.Duration) time.Duration { return nominal + step*min(nominal/eventAt, 1) }
	}
	for name, test := range map[string]struct {
		timestamp, arrival func(time.Duration) time.Duration
	}{
		"fast source clock":    {func(nominal time.Duration) time.Duration { return nominal + nominal/100 }, jumpBy(0)},
		"slow source clock":    {func(nominal time.Duration) time.Duration { return nominal - nominal/100 }, jumpBy(0)},
		"timestamps jump on":   {jumpBy(time.Hour), jumpBy(0)},
		"timestamps jump back": {jumpBy(-time.Hour), jumpBy(0)},
		"source clock paused":  {jumpBy(0), jumpBy(3 * time.Second)},
	} {
		t.Run(name, func(t *testing.T) {
			times := stampFrames(t, timedFrame{}, 10_000, func(nominal time.Duration) (time.Duration, time.Duration) {
				return test.timestamp(nominal), test.arrival(nominal)
			})
			for index, captured := range times {
				if nominal := time.Duration(index) * testInterval; nominal < eventAt || nominal > eventAt+2*driftWindow {
					require.InDelta(t, test.arrival(nominal), captured, float64(100*time.Millisecond), "at %v", nominal)
				}
			}
		})
	}
}

func TestShortStreamKeepsItsRealDuration(t *testing.T) {
	jumpBy := func(step time.Duration) func(time.Duration) time.Duration {
		return func(nominal time.Duration) time.Duration { return nominal + step*min(nominal/testInterval, 1) }
	}
	for name, getTimestamp := range map[string]func(time.Duration) time.Duration{
		"jump of an hour at the second frame": jumpBy(time.Hour),
		"jump of 5 s at the second frame":     jumpBy(5 * time.Second),
		"jump back at the second frame":       jumpBy(-time.Hour),
		"clock at half rate":                  func(nominal time.Duration) time.Duration { return nominal / 2 },
		"clock at double rate":                func(nominal time.Duration) time.Duration { return nominal * 2 },
		"clock in milliseconds":               func(nominal time.Duration) time.Duration { return nominal / 90 },
	} {
		for _, count := range []int{100, 200, 2000} {
			times := stampFrames(t, timedFrame{}, count, func(nominal time.Duration) (time.Duration, time.Duration) {
				return getTimestamp(nominal), nominal
			})
			assert.InDelta(t, time.Duration(count-1)*testInterval, times[count-1]-times[0], float64(testInterval),
				"%s, %d frames", name, count)
			assert.InEpsilon(t, testInterval, times[count-1]-times[count-2], 0.1, "%s, %d frames", name, count)
		}
	}
}

func TestAudioStaysSynchronizedThroughDriftAndJumps(t *testing.T) {
	const frameCount, encodingDelay = 90_000, 300 * time.Millisecond
	for name, test := range map[string]struct{ videoDelay, statedOffset, tolerance time.Duration }{
		"shared clock":        {videoDelay: encodingDelay, tolerance: 40 * time.Millisecond},
		"wrong sender report": {statedOffset: time.Hour, tolerance: 100 * time.Millisecond},
	} {
		var arrivals []*timedFrame
		random := rand.New(rand.NewPCG(1, 2))
		for index := range frameCount {
			nominal := time.Duration(index) * testInterval
			timestamp := nominal - nominal/1000 - nominal/(25*time.Minute)*time.Minute
			frame := timedFrame{decodeTime: timestamp, isFirst: index == 0, followsPicture: nominal > 2*encodingDelay}
			frame.arrived = media.Instant(nominal + test.videoDelay + time.Duration(random.Int64N(int64(testInterval))))
			arrivals = append(arrivals, new(frame))
			frame.Track, frame.arrived, frame.videoTime = media.TrackAudio, media.Instant(nominal), new(timestamp+test.statedOffset)
			arrivals = append(arrivals, new(frame))
		}
		slices.SortStableFunc(arrivals, func(a, b *timedFrame) int { return cmp.Compare(a.arrived, b.arrived) })
		var s synchronizer
		for _, frame := range arrivals {
			s.addFrame(frame)
		}
		require.Len(t, s.datedAudio, frameCount)
		var maxSkew time.Duration
		for index, audio := range s.datedAudio {
			maxSkew = max(maxSkew, audio.Captured.Sub(s.pictures[index].Captured).Abs())
		}
		t.Logf("%s: largest skew %v", name, maxSkew)
		assert.LessOrEqual(t, maxSkew, test.tolerance, name)
	}
}

func TestStallShiftsNeitherTrack(t *testing.T) {
	const pictureInterval, soundInterval = 100 * time.Millisecond, 64 * time.Millisecond
	for _, soundsPerPacket := range []int{1, 2, 3, 5} {
		for _, stall := range []time.Duration{600 * time.Millisecond, time.Second, 3 * time.Second} {
			for stallStart := 500 * time.Millisecond; stallStart < 5*time.Second; stallStart += pictureInterval {
				var s synchronizer
				random := rand.New(rand.NewPCG(1, uint64(stallStart)))
				for index, soundIndex := 0, 0; index < 140; index++ {
					nominal := time.Duration(index) * pictureInterval
					arrived := media.Instant(nominal + time.Duration(random.Int64N(int64(20*time.Millisecond))))
					if nominal >= stallStart {
						arrived = max(arrived, media.Instant(stallStart+stall))
					}
					s.addFrame(&timedFrame{decodeTime: nominal, arrived: arrived, isFirst: index == 0})
					for ; time.Duration(soundIndex-soundIndex%soundsPerPacket)*soundInterval <= nominal; soundIndex++ {
						start := time.Duration(soundIndex) * soundInterval
						s.addFrame(&timedFrame{
							Frame: Frame{Track: media.TrackAudio}, decodeTime: start, videoTime: &start, arrived: arrived, isFirst: soundIndex == 0, followsPicture: true,
						})
					}
				}
				var maxError time.Duration
				for index, picture := range s.pictures {
					maxError = max(maxError, (picture.Captured.Sub(0) - time.Duration(index)*pictureInterval).Abs())
				}
				for index, sound := range s.datedAudio {
					maxError = max(maxError, (sound.Captured.Sub(0) - time.Duration(index)*soundInterval).Abs())
				}
				assert.Less(t, maxError, pictureInterval, "soundsPerPacket=%d stall=%v stallStart=%v", soundsPerPacket, stall, stallStart)
			}
		}
	}
}

func TestRescalingASlowClockLeavesNoGap(t *testing.T) {
	for _, interval := range []time.Duration{testInterval, 100 * time.Millisecond, 200 * time.Millisecond} {
		for _, ratio := range []float64{0.011, 0.5, 0.7, 0.8, 0.83, 0.86, 0.9, 0.92} {
			var s synchronizer
			var nominal time.Duration
			for ; nominal < 15*time.Second; nominal += interval {
				timestamp := time.Duration(float64(nominal) * ratio)
				frame := timedFrame{decodeTime: timestamp, arrived: media.Instant(nominal), isFirst: nominal == 0, followsPicture: true}
				s.addFrame(new(frame))
				frame.Track, frame.videoTime = media.TrackAudio, &timestamp
				s.addFrame(new(frame))
			}
			var maxStep time.Duration
			for index, picture := range s.pictures[1:] {
				maxStep = max(maxStep, picture.Captured.Sub(s.pictures[index].Captured), s.datedAudio[index+1].Captured.Sub(s.datedAudio[index].Captured))
				if index >= probeWaitCount { // Earlier frames are dated before the rate is measured.
					require.LessOrEqual(t, picture.arrived.Sub(picture.Captured), max(stallTolerance, picture.Uncertainty)+time.Millisecond)
				}
			}
			assert.Less(t, maxStep, 500*time.Millisecond, "interval=%v ratio=%v", interval, ratio)
			assert.InDelta(t, nominal-interval, s.lastPicture.Captured.Sub(0), float64(time.Millisecond), "interval=%v ratio=%v", interval, ratio)
		}
	}
}

func TestRescalingAClockKeepsALossMark(t *testing.T) {
	var line timeline
	for index := range 100 {
		nominal := time.Duration(index) * testInterval
		frame := &timedFrame{Frame: Frame{FollowsLoss: true}, decodeTime: nominal / 2, arrived: media.Instant(nominal), isFirst: index == 0}
		line.addFrame(frame)
		require.Equal(t, index > 0, frame.FollowsLoss, "index=%d", index)
	}
	require.NotZero(t, line.clockRate.ratio)
}
