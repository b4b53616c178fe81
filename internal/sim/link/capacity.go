package link

import (
	"math"
	"slices"
	"time"

	"example.com/fieldcam/internal/media"
	"example.com/fieldcam/internal/sim/scenario"
)

// stepFunction returns the next step of a capacity series: its rate, and the instant it ends.
type stepFunction func() (kbps float64, until media.Instant)

// Capacity reads a profile's uplink capacity forward in time. Every Capacity of one profile gives
// the same series.
type Capacity struct {
	conditions conditionsCursor
	nextStep   stepFunction
	kbps       float64
	until      media.Instant
}

// NewCapacity returns a reader at instant 0.
func NewCapacity(profile *Profile) *Capacity {
	capacity := &Capacity{conditions: conditionsCursor{profile: profile}}
	switch spec := profile.spec; {
	case spec.Walk != nil:
		capacity.nextStep = newWalk(*spec.Walk, profile.seed)
	case spec.Trace != nil:
		capacity.nextStep = newTraceLoop(*spec.Trace, profile.seed)
	default:
		kbps := spec.Kbps.Draw(profile.seed.NewRandom("capacity"))
		capacity.nextStep = func() (float64, media.Instant) { return kbps, media.Never }
	}
	return capacity
}

// RateAt returns the capacity at now, after changes and outages, and the instant until which it
// holds. now must not decrease between calls.
func (c *Capacity) RateAt(now media.Instant) (bytesPerSecond float64, until media.Instant) {
	for now >= c.until {
		c.kbps, c.until = c.nextStep()
	}
	conditions := c.conditions.seek(now)
	return scenario.BytesPerSecond(c.kbps) * conditions.CapacityFactor, min(c.until, conditions.Until)
}

func newWalk(walk scenario.Walk, seed scenario.Seed) stepFunction {
	random := seed.NewRandom("capacity")
	width := walk.MaxKbps - walk.MinKbps
	offset := width * random.Float64()
	var until media.Instant
	return func() (float64, media.Instant) {
		kbps := walk.MinKbps + offset
		if width > 0 {
			// Reflection at 0 and width has the period 2*width.
			offset = math.Abs(math.Remainder(offset+walk.StepKbps*random.NormFloat64(), 2*width))
		}
		until = until.Add(scenario.Milliseconds(walk.StepMs))
		return kbps, until
	}
}

func newTraceLoop(trace scenario.Trace, seed scenario.Seed) stepFunction {
	series, scale := trace.Series, 1.0
	if trace.MeanKbps != nil {
		scale = *trace.MeanKbps / series.MeanKbps
	}
	offset := time.Duration(seed.NewRandom("capacity").Int64N(int64(series.Period())))
	periodStart := media.Instant(-offset)
	index, _ := slices.BinarySearch(series.Ends, offset)
	return func() (float64, media.Instant) {
		if index == len(series.Ends) {
			index, periodStart = 0, periodStart.Add(series.Period())
		}
		index++
		return series.Kbps[index-1] * scale, periodStart.Add(series.Ends[index-1])
	}
}
