// Package link models cellular modems: their capacity, drop-tail queue or policer, delay, loss and
// outages, and the cells that they share.
//
// It does no I/O, reads no clock and starts no goroutine: time is a parameter, and instant 0 is the
// start of the simulation. It imports media and scenario.
package link

import (
	"slices"
	"sort"
	"time"

	"example.com/fieldcam/internal/media"
	"example.com/fieldcam/internal/sim/scenario"
)

// Outage is a time [Start, End) in which a path loses everything in both directions.
type Outage struct {
	Start, End media.Instant
	// NewAddress says that the path returns with a new source address.
	NewAddress bool
}

// Change alters a path during [Start, End).
type Change struct {
	Start, End     media.Instant
	ExtraDelay     time.Duration
	CapacityFactor float64
	// Loss replaces the loss rate unless it is nil. Of overlapping changes, the last added applies.
	Loss *float64
}

// Profile is everything about a path that does not depend on its traffic. Add its outages and
// changes first; after that it is read-only, and any number of Path and Capacity values share it.
type Profile struct {
	spec    scenario.Path
	seed    scenario.Seed
	delay   time.Duration
	loss    float64
	outages []Outage // Sorted, and neither overlapping nor adjacent.
	changes []Change
}

// NewProfile draws a path's parameters, and its random outages up to horizon, from seed.
func NewProfile(spec scenario.Path, seed scenario.Seed, horizon media.Instant) *Profile {
	random := seed.NewRandom("profile")
	profile := &Profile{
		spec:  spec,
		seed:  seed,
		delay: scenario.Milliseconds(spec.DelayMs.Draw(random)),
		loss:  spec.Loss.Draw(random),
	}
	if outage := spec.Outage; outage != nil {
		drawInterval := func() time.Duration {
			return (outage.MeanInterval * scenario.Seconds(random.ExpFloat64())).Duration()
		}
		for start := media.Instant(drawInterval()); start < horizon; start = start.Add(drawInterval()) {
			duration := scenario.Seconds(outage.DurationS.Draw(random)).Duration()
			profile.AddOutage(Outage{Start: start, End: start.Add(duration), NewAddress: outage.NewAddress})
		}
	}
	return profile
}

// AddOutage adds an outage, and merges it with those that it touches.
func (p *Profile) AddOutage(outage Outage) {
	first := sort.Search(len(p.outages), func(i int) bool { return p.outages[i].End >= outage.Start })
	last := first
	for ; last < len(p.outages) && p.outages[last].Start <= outage.End; last++ {
		other := p.outages[last]
		outage = Outage{min(outage.Start, other.Start), max(outage.End, other.End), outage.NewAddress || other.NewAddress}
	}
	p.outages = slices.Replace(p.outages, first, last, outage)
}

// AddChange adds a change. Where changes overlap, delays add and factors multiply.
func (p *Profile) AddChange(change Change) { p.changes = append(p.changes, change) }

// Outages returns the merged outages in order. The caller must not modify them.
func (p *Profile) Outages() []Outage { return p.outages }

// Cell returns the name of the path's cell, or "".
func (p *Profile) Cell() string { return p.spec.Cell }

// MinDelay returns the lowest one-way delay that a packet can have.
func (p *Profile) MinDelay() time.Duration { return p.delay }

// Conditions are a path's parameters from some instant until Until.
type Conditions struct {
	Delay          time.Duration
	Loss           float64
	CapacityFactor float64
	// OutageStart is the start of the current or next outage, or media.Never.
	OutageStart media.Instant
	// AddressCount is the number of outages so far that ended with a new source address.
	AddressCount int
	Until        media.Instant
}

// ConditionsAt returns the conditions at now. CapacityFactor is 0 during an outage.
func (p *Profile) ConditionsAt(now media.Instant) Conditions {
	conditions := Conditions{Delay: p.delay, Loss: p.loss, CapacityFactor: 1, OutageStart: media.Never, Until: media.Never}
	for _, outage := range p.outages {
		if now < outage.End {
			conditions.OutageStart, conditions.Until = outage.Start, outage.Start
			if now >= outage.Start {
				conditions.CapacityFactor, conditions.Until = 0, outage.End
			}
			break
		}
		if outage.NewAddress {
			conditions.AddressCount++
		}
	}
	for _, change := range p.changes {
		if now < change.Start {
			conditions.Until = min(conditions.Until, change.Start)
		} else if now < change.End {
			conditions.Until = min(conditions.Until, change.End)
			conditions.Delay += change.ExtraDelay
			conditions.CapacityFactor *= change.CapacityFactor
			if change.Loss != nil {
				conditions.Loss = *change.Loss
			}
		}
	}
	return conditions
}

// IsDown reports whether now is in an outage.
func (p *Profile) IsDown(now media.Instant) bool { return p.ConditionsAt(now).OutageStart <= now }

// conditionsCursor caches a profile's conditions for a time that never decreases.
type conditionsCursor struct {
	profile *Profile
	current Conditions
}

func (c *conditionsCursor) seek(now media.Instant) *Conditions {
	if now >= c.current.Until {
		c.current = c.profile.ConditionsAt(now)
	}
	return &c.current
}

// IsUnmetered reports whether the agent is told that the path's data is free.
func (p *Profile) IsUnmetered() bool { return p.spec.IsUnmetered }
