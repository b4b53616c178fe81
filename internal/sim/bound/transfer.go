package bound

import (
	"time"

	"example.com/fieldcam/internal/media"
	"example.com/fieldcam/internal/sim/link"
)

// liveRateInterval bounds the time for which one value of a live rate is used.
const liveRateInterval = 100 * time.Millisecond

// ComputeTransferTime returns the least time from start in which paths carry size bytes, with no loss, delay or overhead,
// beside live video of getLiveRate bytes per second. It is at most the time until horizon.
func ComputeTransferTime(paths []*link.Profile, size float64, start, horizon media.Instant, getLiveRate func(media.Instant) float64) time.Duration {
	capacity := integrateCapacity(paths, horizon)
	// Live video may be late by OnTimeLimit, so capacity that it lacks in a step is taken from the next ones.
	var liveBacklog float64
	for now := start; now < horizon; now = now.Add(liveRateInterval) {
		liveRate := getLiveRate(now)
		spare := capacity.bytesUntil(min(now.Add(liveRateInterval), horizon)) - capacity.bytesUntil(now) - liveRate*liveRateInterval.Seconds() - liveBacklog
		if spare >= size && spare > 0 {
			return now.Sub(start) + time.Duration(size/spare*float64(liveRateInterval))
		}
		size, liveBacklog = size-max(spare, 0), min(max(-spare, 0), liveRate*OnTimeLimit.Seconds())
	}
	return horizon.Sub(start)
}
