package bound

import (
	"math/rand/v2"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"example.com/fieldcam/internal/media"
	"example.com/fieldcam/internal/sim/encoder"
	"example.com/fieldcam/internal/sim/link"
	"example.com/fieldcam/internal/sim/scenario"
)

func newPath(kbps, delayMs float64) *link.Profile {
	spec := scenario.DefaultPath()
	spec.Kbps, spec.DelayMs = new(scenario.Fixed(kbps)), scenario.Fixed(delayMs)
	return link.NewProfile(spec, 1, 0)
}

func TestBoundUsesTotalCapacityAndLowestDelay(t *testing.T) {
	paths := []*link.Profile{newPath(600, 500), newPath(200, 900)}
	countOnTime := func(size int) int {
		return CountOnTime([]encoder.Frame{{Size: size, IsKeyframe: true}}, paths, func(media.Instant) int { return 1 })
	}
	assert.Equal(t, []int{1, 0}, []int{countOnTime(100_000), countOnTime(100_001)})
	paths[0].AddOutage(link.Outage{End: media.Instant(time.Minute)})
	assert.Equal(t, []int{1, 0}, []int{countOnTime(15_000), countOnTime(15_001)})
}

func getTestWeight(captureTime media.Instant) int { return int(captureTime.Sub(0).Seconds()) % 3 }

// searchAllSchedules tries every choice of GOP prefixes on a link of 1,000 bytes/s with 100.5 ms of delay.
func searchAllSchedules(frames []encoder.Frame, busyUntil media.Instant, isDropping bool) int {
	if len(frames) == 0 {
		return 0
	}
	frame := frames[0]
	best := searchAllSchedules(frames[1:], busyUntil, true)
	if frame.IsKeyframe || !isDropping {
		departure := max(busyUntil, frame.CaptureTime).Add(time.Duration(frame.Size) * time.Millisecond)
		weight := 0
		if departure.Sub(frame.CaptureTime)+100500*time.Microsecond <= OnTimeLimit {
			weight = getTestWeight(frame.CaptureTime)
		}
		best = max(best, weight+searchAllSchedules(frames[1:], departure, false))
	}
	return best
}

func TestBoundEqualsExhaustiveSearch(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 2))
	for range 300 {
		frames := make([]encoder.Frame, 16)
		for i := range frames {
			frames[i] = encoder.Frame{CaptureTime: media.Instant(time.Duration(i) * time.Second / 2), Size: 1 + random.IntN(1500), IsKeyframe: i%4 == 0}
		}
		require.Equal(t, searchAllSchedules(frames, 0, false), CountOnTime(frames, []*link.Profile{newPath(8, 100.5)}, getTestWeight), frames)
	}
}
