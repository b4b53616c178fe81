package bound

import (
	"testing"
	"time"

	"github.com/stretchr/testify/assert"

	"example.com/fieldcam/internal/media"
	"example.com/fieldcam/internal/sim/history"
	"example.com/fieldcam/internal/sim/link"
	"example.com/fieldcam/internal/sim/scenario"
)

// newConstantPaths returns two paths of 50,000 bytes a second, with delays of 40 and 60 ms.
func newConstantPaths() (paths []*link.Profile) {
	for _, delayMs := range []float64{40, 60} {
		spec := scenario.DefaultPath()
		spec.Kbps, spec.DelayMs = new(scenario.Fixed(400)), scenario.Fixed(delayMs)
		paths = append(paths, link.NewProfile(spec, 0, 0))
	}
	return paths
}

func TestTransferUsesWhatLiveVideoAndOutagesLeave(t *testing.T) {
	const second, horizon = media.Instant(time.Second), media.Instant(time.Minute)
	paths := newConstantPaths()
	computeSeconds := func(liveRate float64) float64 {
		return ComputeTransferTime(paths, 300_000, second, horizon, func(media.Instant) float64 { return liveRate }).Seconds()
	}
	assert.InDelta(t, 3, computeSeconds(0), 0.001)
	assert.InDelta(t, 5, computeSeconds(40_000), 0.001)
	assert.InDelta(t, 59, computeSeconds(100_000), 0.001, "it ends at the horizon")
	paths[0].AddOutage(link.Outage{Start: 2 * second, End: 4 * second})
	assert.InDelta(t, 4, computeSeconds(0), 0.001)
}

func TestIdealSenderQueuesFramesAndDropsTheRestOfALateGOP(t *testing.T) {
	var frames []history.Frame
	for i, size := range []int32{20_000, 1000, 200_000, 1000, 1000} {
		frames = append(frames, history.Frame{Track: media.TrackVideo, Captured: media.Instant(i) * 1e8, Size: size, IsKeyframe: i%4 == 0})
	}
	var delaysMs []int64
	VisitIdealDelays(frames, newConstantPaths(), func(_ *history.Frame, delay time.Duration) {
		delaysMs = append(delaysMs, delay.Round(time.Millisecond).Milliseconds())
	})
	assert.Equal(t, []int64{240, 150, 50}, delaysMs)
}
