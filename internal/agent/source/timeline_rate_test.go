package source

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"example.com/fieldcam/internal/media"
)

// datePictures dates a minute of pictures. describe maps a true capture time to the timestamp and the arrival time.
func datePictures(template timedFrame, interval time.Duration, describe func(nominal time.Duration) (timestamp, arrival time.Duration)) []*timedFrame {
	var s synchronizer
	for nominal := time.Duration(0); nominal < time.Minute; nominal += interval {
		timestamp, arrival := describe(nominal)
		template.decodeTime, template.arrived, template.isFirst = timestamp, media.Instant(arrival), nominal == 0
		s.addFrame(new(template))
	}
	s.endInput(false)
	return s.pictures
}

// requireAccurateOrEstimated also requires the pictures of the last 10 s to be measured and live.
func requireAccurateOrEstimated(t *testing.T, pictures []*timedFrame, interval time.Duration) {
	for index, picture := range pictures {
		nominal := time.Duration(index) * interval
		timeError := picture.Captured.Sub(0) - nominal
		require.True(t, picture.IsTimeEstimated || timeError.Abs() <= stallTolerance, "interval=%v index=%d timeError=%v", interval, index, timeError)
		require.LessOrEqual(t, timeError-picture.ExtraAge, stallTolerance, "understated age, interval=%v index=%d", interval, index)
		if nominal >= 50*time.Second {
			require.False(t, picture.IsTimeEstimated, "interval=%v index=%d", interval, index)
			require.Zero(t, picture.ExtraAge, "interval=%v index=%d", interval, index)
		}
	}
}

func TestFramesOfASlowClockAreAccurateOrEstimated(t *testing.T) {
	for _, interval := range []time.Duration{testInterval, 200 * time.Millisecond, 500 * time.Millisecond} {
		for _, ratio := range []float64{1.0 / 90, 0.5, 0.7, 0.9} {
			requireAccurateOrEstimated(t, datePictures(timedFrame{}, interval, func(nominal time.Duration) (time.Duration, time.Duration) {
				return time.Duration(float64(nominal) * ratio), nominal
			}), interval)
		}
	}
}

func TestFramesOfALinkThatSlowsAfterTheOpeningAreAccurateOrEstimated(t *testing.T) {
	// From start on, the delay rises by growth each second for duration seconds, and then falls by decline each second.
	for name, test := range map[string]struct{ start, duration, growth, decline float64 }{
		"recovery in one burst": {0, 3, 1, 1},
		"gradual recovery":      {0.5, 4, 0.3, 0.3},
		"gradual growth":        {1, 6, 0.15, 0.1},
		"delay of 4.5 s":        {0.5, 3, 1.5, 1},
	} {
		t.Run(name, func(t *testing.T) {
			describe := func(nominal time.Duration) (time.Duration, time.Duration) {
				elapsed := nominal.Seconds() - test.start
				delay := max(0, min(elapsed, test.duration)*test.growth-max(0, elapsed-test.duration)*test.decline)
				return nominal, nominal + time.Duration(delay*float64(time.Second))
			}
			for _, interval := range []time.Duration{testInterval, 100 * time.Millisecond} {
				for _, isPiped := range []bool{false, true} {
					requireAccurateOrEstimated(t, datePictures(timedFrame{isPiped: isPiped}, interval, describe), interval)
				}
			}
		})
	}
}

func TestStallInTheFirstFramesMarksNoFrame(t *testing.T) {
	for stallStart := testInterval; stallStart < 3*time.Second; stallStart += testInterval {
		for index, picture := range datePictures(timedFrame{}, testInterval, func(nominal time.Duration) (time.Duration, time.Duration) {
			return nominal, max(nominal, min(nominal/stallStart, 1)*(stallStart+time.Second))
		}) {
			require.False(t, picture.IsTimeEstimated, "stallStart=%v index=%d", stallStart, index)
		}
	}
}
