package controller

import "example.com/fieldcam/internal/media"

// member is a camera of a zone that has been watched, or has lacked capacity.
type member struct {
	cellReport
	joinedAt media.Instant
	// baseline is the capacity before limits had an effect, and ceiling the highest since the last trial.
	baseline, ceiling float64
	// isIndependent says that the last trial showed the camera to be outside the crowded cell.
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

func sumCapacity(members []*member) (total float64) {
	for _, m := range members {
		total += m.capacity()
	}
	return total
}
