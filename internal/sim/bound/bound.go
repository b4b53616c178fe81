// Package bound computes how many frames an ideal sender could deliver on time: one fluid queue
// served by all paths, with no loss or overhead and the delay of the fastest path, which knows the
// future and may drop the rest of any GOP.
//
// It does no I/O and starts no goroutine. It imports media, link, encoder and history.
package bound

import (
	"cmp"
	"slices"
	"sort"
	"time"

	"example.com/fieldcam/internal/media"
	"example.com/fieldcam/internal/sim/encoder"
	"example.com/fieldcam/internal/sim/link"
)

// OnTimeLimit is the longest time from capture to decodable that counts as on time.
const OnTimeLimit = 1500 * time.Millisecond

// schedule is the outcome of one choice of GOP prefixes. Time is measured as cumulative capacity,
// in which sending a frame takes exactly its size.
type schedule struct {
	busyUntilBytes float64
	onTimeWeight   int
}

// CountOnTime returns the highest total weight of on-time frames over all choices of GOP prefixes.
// frames are in capture order, and getWeight gives the number of times that a frame counts.
func CountOnTime(frames []encoder.Frame, paths []*link.Profile, getWeight func(captureTime media.Instant) int) int {
	if len(frames) == 0 {
		return 0
	}
	capacity := integrateCapacity(paths, frames[len(frames)-1].CaptureTime.Add(OnTimeLimit))
	sending := []schedule{{}} // Schedules that have sent all of the current GOP so far.
	var stopped []schedule    // Schedules that dropped the rest of the current GOP.
	for _, frame := range frames {
		release := capacity.bytesUntil(frame.CaptureTime)
		if frame.IsKeyframe {
			sending, stopped = removeDominated(append(stopped, sending...), release), sending[:0]
		}
		stopped = append(stopped, sending...)
		due := capacity.bytesUntil(findLatestDeparture(paths, frame.CaptureTime))
		weight := getWeight(frame.CaptureTime)
		for i := range sending {
			sending[i].busyUntilBytes = max(sending[i].busyUntilBytes, release) + float64(frame.Size)
			if sending[i].busyUntilBytes <= due {
				sending[i].onTimeWeight += weight
			}
		}
	}
	best := removeDominated(sending, 0)
	return best[len(best)-1].onTimeWeight
}

// removeDominated keeps, in rising order, the schedules that have more weight than every schedule
// that is free no later. Being free before release has no value.
func removeDominated(schedules []schedule, release float64) []schedule {
	slices.SortFunc(schedules, func(a, b schedule) int {
		return cmp.Or(cmp.Compare(max(a.busyUntilBytes, release), max(b.busyUntilBytes, release)), b.onTimeWeight-a.onTimeWeight)
	})
	kept := schedules[:1]
	for _, candidate := range schedules[1:] {
		if candidate.onTimeWeight > kept[len(kept)-1].onTimeWeight {
			kept = append(kept, candidate)
		}
	}
	return kept
}

// findLatestDeparture returns the last instant at which a byte of a frame captured at captureTime
// can leave on some path and be on time.
func findLatestDeparture(paths []*link.Profile, captureTime media.Instant) media.Instant {
	latest, deadline := captureTime, captureTime.Add(OnTimeLimit)
	for _, path := range paths {
		for start := captureTime; start < deadline; {
			conditions := path.ConditionsAt(start)
			if departure := min(conditions.Until, deadline.Add(-conditions.Delay)); departure >= start && conditions.CapacityFactor > 0 {
				latest = max(latest, departure)
			}
			start = conditions.Until
		}
	}
	return latest
}

// capacityStep is a time from start on in which the total capacity is constant.
type capacityStep struct {
	start          media.Instant
	bytesBefore    float64
	bytesPerSecond float64
}

type cumulativeCapacity []capacityStep

func integrateCapacity(paths []*link.Profile, end media.Instant) cumulativeCapacity {
	readers := make([]*link.Capacity, len(paths))
	for i, path := range paths {
		readers[i] = link.NewCapacity(path)
	}
	var steps cumulativeCapacity
	for step := (capacityStep{}); step.start < end; {
		stepEnd := end
		for _, reader := range readers {
			rate, until := reader.RateAt(step.start)
			step.bytesPerSecond, stepEnd = step.bytesPerSecond+rate, min(stepEnd, until)
		}
		steps = append(steps, step)
		step = capacityStep{start: stepEnd, bytesBefore: step.bytesUntil(stepEnd)}
	}
	return steps
}

func (s capacityStep) bytesUntil(end media.Instant) float64 {
	return s.bytesBefore + s.bytesPerSecond*end.Sub(s.start).Seconds()
}

func (c cumulativeCapacity) bytesUntil(end media.Instant) float64 {
	return c[sort.Search(len(c), func(i int) bool { return c[i].start > end })-1].bytesUntil(end)
}
