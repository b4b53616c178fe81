package bound

import (
	"sort"
	"time"

	"example.com/fieldcam/internal/media"
	"example.com/fieldcam/internal/sim/history"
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

// SumCapacity returns the bytes that paths can carry from start to end.
func SumCapacity(paths []*link.Profile, start, end media.Instant) float64 {
	if start >= end {
		return 0
	}
	capacity := integrateCapacity(paths, end)
	return capacity.bytesUntil(end) - capacity.bytesUntil(start)
}

// VisitIdealDelays passes each main video frame of frames that an ideal sender delivers on time to visit, with its delay. That
// sender serves frames in order, and drops the rest of a GOP from the first frame that would be late.
func VisitIdealDelays(frames []history.Frame, paths []*link.Profile, visit func(frame *history.Frame, delay time.Duration)) {
	if len(frames) == 0 || frames[len(frames)-1].Captured < 0 {
		return
	}
	capacity := integrateCapacity(paths, frames[len(frames)-1].Captured.Add(OnTimeLimit))
	var busyUntilBytes float64
	isDropping := false
	for i := range frames {
		frame := &frames[i]
		if frame.Track != media.TrackVideo || frame.Captured < 0 || isDropping && !frame.IsKeyframe {
			continue
		}
		endBytes := max(busyUntilBytes, capacity.bytesUntil(frame.Captured)) + float64(frame.Size)
		if isDropping = endBytes > capacity.bytesUntil(findLatestDeparture(paths, frame.Captured)); isDropping {
			continue
		}
		busyUntilBytes = endBytes
		departure, delay := capacity.findInstant(endBytes), OnTimeLimit
		for _, path := range paths {
			if conditions := path.ConditionsAt(departure); conditions.CapacityFactor > 0 {
				delay = min(delay, departure.Sub(frame.Captured)+conditions.Delay)
			}
		}
		visit(frame, delay)
	}
}

// findInstant returns when the cumulative capacity reaches a positive byteCount, which must be within c.
func (c cumulativeCapacity) findInstant(byteCount float64) media.Instant {
	step := c[sort.Search(len(c), func(i int) bool { return c[i].bytesBefore >= byteCount })-1]
	return step.start.Add(time.Duration((byteCount - step.bytesBefore) / step.bytesPerSecond * float64(time.Second)))
}
