package media

import "time"

// baseRiseDivisor lets the base of a DelayMeter rise by 0.5 ms a second, which exceeds the drift between two clocks.
const baseRiseDivisor = 2000

// DelayMeter measures the standing queue on a route from the ages of the frames that have passed it. As in CoDel, that
// is the lowest delay of an interval, which leaves out keyframes, resends and batching. The zero value is ready.
type DelayMeter struct {
	lowest, base       time.Duration
	takenAt            Instant
	hasSample, hasBase bool
}

// ObserveAge adds a sample to the current interval.
func (m *DelayMeter) ObserveAge(age time.Duration) {
	if !m.hasSample || age < m.lowest {
		m.lowest, m.hasSample = age, true
	}
}

// TakeDelay ends the interval, and returns by how much its lowest age exceeds that of the earlier ones.
func (m *DelayMeter) TakeDelay(now Instant) (delay time.Duration, isKnown bool) {
	if !m.hasSample {
		return 0, false
	}
	if isKnown = m.hasBase; isKnown {
		delay = max(m.lowest-m.base-now.Sub(m.takenAt)/baseRiseDivisor, 0)
	}
	*m = DelayMeter{base: m.lowest - delay, takenAt: now, hasBase: true}
	return delay, isKnown
}
