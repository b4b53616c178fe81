package controller

import (
	"cmp"
	"slices"

	"example.com/fieldcam/internal/media"
)

// peakDecay is the part of member.peak that an update keeps.
const peakDecay = 0.95

// member is a camera of a zone that has been watched, or has lacked capacity.
type member struct {
	cellReport
	joinedAt media.Instant
	// baseline is the capacity before limits had an effect, and ceiling the highest since the last trial.
	baseline, ceiling float64
	// lowest is the lowest capacity: the camera's share of the full cell.
	lowest float64
	// peak is the highest recent capacity. A limited camera's estimate is often far too low, and seldom too high.
	peak float64
	// isLowRate says that the camera is watched, and does not fit in the budget at its full rate.
	isLowRate bool
	// isIndependent says that the camera has gained nothing from the limits, and has less than those that did.
	isIndependent     bool
	hasLackedCapacity bool
}

func (m *member) update(now media.Instant, report cellReport) {
	m.cellReport = report
	m.hasLackedCapacity = m.hasLackedCapacity || report.LacksCapacity
	m.lowest, m.ceiling = min(m.lowest, m.capacity()), max(m.ceiling, m.capacity())
	m.peak = max(peakDecay*m.peak, m.capacity())
	if now.Sub(m.joinedAt) < reportDelay-cellInterval {
		m.baseline, m.peak = m.capacity(), m.capacity()
	}
}

// computeDemand returns the kbit/s that a watched camera needs and can get.
func (m *member) computeDemand() float64 { return min(m.requiredCapacity(), ceilingShare*m.ceiling) }

func (m *member) computeHeadroom() float64 { return m.capacity() - m.computeDemand() }

func (m *member) wasHelped() bool {
	return hasGained(clearGain, m) || hasGained(minGain, m) && m.CapacityKbps >= m.CaptureKbps
}

func (m *member) isLimited() bool {
	return m.isLowRate || !m.IsWatched && m.hasLackedCapacity && !m.isIndependent
}

func (m *member) isProtected() bool { return m.IsWatched && !m.isIndependent && !m.isLowRate }

// hasGained reports whether the total capacity of members has risen by more than factor since they joined.
func hasGained(factor float64, members ...*member) bool {
	excess := 0.0
	for _, m := range members {
		excess += m.capacity() - factor*m.baseline
	}
	return excess > 0
}

// findMedianPeak sorts members, and returns zero if there are none.
func findMedianPeak(members []*member) float64 {
	if len(members) == 0 {
		return 0
	}
	slices.SortFunc(members, func(a, b *member) int { return cmp.Compare(a.peak, b.peak) })
	return members[(len(members)-1)/2].peak
}

func sumCapacity(members []*member) (total float64) {
	for _, m := range members {
		total += m.capacity()
	}
	return total
}
