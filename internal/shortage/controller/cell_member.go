package controller

import (
	"cmp"
	"slices"

	"example.com/fieldcam/internal/media"
)

// member is a camera of a zone that has been watched, or has lacked capacity.
type member struct {
	cellReport
	joinedAt media.Instant
	// baseline is the capacity before limits had an effect, and ceiling the highest since the last trial.
	baseline, ceiling float64
	// isIndependent says that the camera has gained nothing from the limits, and has less than those that did.
	isIndependent     bool
	hasLackedCapacity bool
}

func (m *member) update(now media.Instant, report cellReport) {
	m.cellReport = report
	m.hasLackedCapacity = m.hasLackedCapacity || report.lacksCapacity
	m.ceiling = max(m.ceiling, m.capacity())
	if now.Sub(m.joinedAt) < reportDelay-cellInterval {
		m.baseline = m.capacity()
	}
}

// headroom returns by how many kbit/s the capacity exceeds what the camera needs and can get.
func (m *member) headroom() float64 {
	return m.capacity() - min(m.requiredCapacity(), ceilingShare*m.ceiling)
}

func (m *member) wasHelped() bool {
	return hasGained(clearGain, m) || hasGained(minGain, m) && m.CapacityKbps >= m.CaptureKbps
}

func (m *member) isLimited() bool { return !m.IsWatched && m.hasLackedCapacity && !m.isIndependent }

func (m *member) isProtected() bool { return m.IsWatched && !m.isIndependent }

// hasGained reports whether the total capacity of members has risen by more than factor since they joined.
func hasGained(factor float64, members ...*member) bool {
	excess := 0.0
	for _, m := range members {
		excess += m.capacity() - factor*m.baseline
	}
	return excess > 0
}

// findMedianCapacity sorts members, and returns zero if there are none.
func findMedianCapacity(members []*member) float64 {
	if len(members) == 0 {
		return 0
	}
	slices.SortFunc(members, func(a, b *member) int { return cmp.Compare(a.CapacityKbps, b.CapacityKbps) })
	return members[len(members)/2].capacity()
}

func sumCapacity(members []*member) (total float64) {
	for _, m := range members {
		total += m.capacity()
	}
	return total
}
