package estimate

import (
	"math"
	"time"

	"example.com/fieldcam/internal/media"
)

// Limits of the estimates.
const (
	// DistantPast is before every instant, and far enough from the limit to subtract from one.
	DistantPast media.Instant = math.MinInt64 / 4
	// Rates are in link bytes per second.
	InitialRate = 125_000
	MinRate     = 2_000
	MaxRate     = 50_000_000
	// maxServiceTime caps one sample, so that a pause of the link does not dominate the estimate.
	maxServiceTime = 150 * time.Millisecond
	// maxRateRise caps the rate at that multiple of its slow average, because packets that waited
	// for a paused node arrive together.
	maxRateRise = 2.5
	// minBusyTime keeps a few packets that jitter compressed from implying a huge rate.
	minBusyTime = 3 * time.Millisecond
)

// serviceSample says that a link took duration to send size bytes, the last of them at departure.
type serviceSample struct {
	size      int
	duration  time.Duration
	departure media.Instant
}

// rateFilter averages service samples.
type rateFilter struct {
	// mean is a slow average of current.
	current, mean float64
	// sampledBytes and busySeconds are the decaying sums whose ratio is current.
	sampledBytes, busySeconds float64
	sampledAt                 media.Instant
}

func newRateFilter() rateFilter {
	return rateFilter{current: InitialRate, mean: InitialRate, sampledAt: DistantPast}
}

func (f *rateFilter) PredictDuration(size int) time.Duration {
	return toDuration(float64(size) / f.current)
}

// addSample averages over windowScale times the windows of tuning.
func (f *rateFilter) addSample(sample serviceSample, tuning *Tuning, windowScale float64) {
	duration := min(max(sample.duration, 0), max(maxServiceTime, 2*f.PredictDuration(sample.size)))
	elapsed := max(sample.departure.Sub(f.sampledAt), 0)
	windowShare := float64(elapsed)/float64(tuning.RateWindow) + float64(duration)/float64(tuning.RateBusyWindow)
	decay := 1 / (1 + windowShare/windowScale)
	f.sampledAt = sample.departure
	f.sampledBytes = f.sampledBytes*decay + float64(sample.size)
	f.busySeconds = f.busySeconds*decay + duration.Seconds()
	f.current = min(max(f.sampledBytes/max(f.busySeconds, minBusyTime.Seconds()), MinRate), maxRateRise*max(f.mean, InitialRate), MaxRate)
	f.mean += (f.current - f.mean) * min(max(min(elapsed, 50*time.Millisecond), duration).Seconds(), 0.5)
}

func toDuration(seconds float64) time.Duration { return time.Duration(seconds * 1e9) }
