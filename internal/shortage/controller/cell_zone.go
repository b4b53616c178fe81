package controller

import (
	"cmp"
	"math"
	"slices"
	"time"

	"example.com/fieldcam/internal/media"
)

const (
	// reportDelay is the least time that a limit takes to show in the reports.
	reportDelay = 2*cellInterval + cellInterval/2
	// trialTimeout is how long the lowest limit may take to drain the modem queues of a cell.
	trialTimeout = reportDelay + 3*cellInterval
	// evidenceTimeout ends a zone whose total gain stays below clearGain, and so may be due to chance. If the
	// cell is crowded after all, a new trial follows at once.
	evidenceTimeout = 30 * time.Second
	// minGain is the factor by which a trial must raise a capacity to count as helping. clearGain is
	// one that is unlikely to be due to chance.
	minGain   = 1.25
	clearGain = 1.55
	// settledRise is the factor between two total capacities below which a trial has shown its effect.
	settledRise = 1.05
	// ceilingShare is the part of its capacity under the lowest limit that a watched camera may claim.
	ceilingShare = 0.85
	// outlierFactor exceeds the ratio between the capacity estimates of two cameras in one full cell.
	outlierFactor = 1.5
	// lowRateKbps is the capacity that a watched camera needs for typical low-rate video and audio.
	lowRateKbps = capacityMargin * (250 + 32)
	// idleTimeout keeps a zone through a dispatcher's change from one of its cameras to another.
	idleTimeout = 2 * time.Second
)

// zone is the area around a watched camera in which unwatched cameras have one common limit.
//
// No camera knows its cell, so a zone starts with a trial: it sets the lowest limit, and sees whose capacity
// rises. It then raises the limit as far as the watched cameras allow. Each return to the lowest limit is
// another trial.
type zone struct {
	center        media.Position
	startedAt     media.Instant
	members       []*member
	limit         limit
	totalCapacity float64
	// trialStart is media.Never outside a trial.
	trialStart                     media.Instant
	lastWatchedAt, lastClearGainAt media.Instant
	// isShared says that the last trial raised the members' total capacity, and isConfirmed that one also
	// helped a watched camera.
	isShared, isConfirmed bool
}

func newZone(now media.Instant, center media.Position) *zone {
	return &zone{center: center, startedAt: now, limit: limit{kbps: minLimitKbps}, trialStart: now, lastWatchedAt: now, lastClearGainAt: now}
}

func (z *zone) listMembers(matches func(*member) bool) []*member {
	return slices.DeleteFunc(slices.Clone(z.members), func(m *member) bool { return !matches(m) })
}

// update takes the reports of the cameras within zoneRadius, and reports whether the zone goes on.
func (z *zone) update(now media.Instant, reports []cellReport) bool {
	z.updateMembers(now, reports)
	if z.trialStart != media.Never && !z.updateTrial(now) {
		return false
	}
	if hasGained(clearGain, z.members...) {
		z.lastClearGainAt = now
	} else if now.Sub(z.lastClearGainAt) > evidenceTimeout {
		return false
	}
	z.markIndependentMembers()
	protected, limited := z.listMembers((*member).isProtected), z.listMembers((*member).isLimited)
	if !slices.ContainsFunc(limited, func(m *member) bool { return m.capacity() > z.limit.kbps }) {
		return false
	}
	if len(protected) == 0 {
		return now.Sub(z.lastWatchedAt) <= idleTimeout
	}
	z.lastWatchedAt = now
	z.center = slices.MinFunc(protected, func(a, b *member) int {
		return cmp.Compare(z.center.DistanceTo(a.position()), z.center.DistanceTo(b.position()))
	}).position()
	if z.trialStart == media.Never {
		z.adjustLimit(now, protected, limited)
	}
	return true
}

func (z *zone) updateMembers(now media.Instant, reports []cellReport) {
	previous := make(map[media.CameraID]*member, len(z.members))
	for _, m := range z.members {
		previous[m.Camera] = m
	}
	z.members = z.members[:0]
	for _, report := range reports {
		m := previous[report.Camera]
		if m == nil && (report.IsWatched || report.lacksCapacity) {
			m = &member{joinedAt: now, ceiling: math.Inf(1)}
		}
		if m != nil {
			m.update(now, report)
			z.members = append(z.members, m)
		}
	}
}

// updateTrial returns false once the lowest limit has had trialTimeout, and has helped no watched camera.
func (z *zone) updateTrial(now media.Instant) bool {
	previousCapacity := z.totalCapacity
	z.totalCapacity = sumCapacity(z.members)
	// One camera's capacity often rises by chance, so the total must have risen too.
	z.isShared = hasGained(minGain, z.members...)
	hasHelped := z.isShared && slices.ContainsFunc(z.members, func(m *member) bool { return m.IsWatched && m.wasHelped() })
	elapsed := now.Sub(z.trialStart)
	if elapsed < reportDelay || z.totalCapacity > settledRise*previousCapacity {
		return true
	}
	if hasHelped {
		z.confirmTrial()
	}
	return hasHelped || elapsed <= trialTimeout
}

func (z *zone) confirmTrial() {
	z.trialStart = media.Never
	z.isConfirmed = true
	for _, m := range z.members {
		m.ceiling = m.capacity()
	}
}

// markIndependentMembers finds the cameras on weak links of their own. The result holds for one update, because
// the estimate of a limited camera can be far too low, and one that is released by mistake takes a full share of the cell.
func (z *zone) markIndependentMembers() {
	shareKbps := findMedianCapacity(z.listMembers(func(m *member) bool { return hasGained(minGain, m) }))
	for _, m := range z.members {
		m.isIndependent = z.isConfirmed && !hasGained(minGain, m) && minGain*m.capacity() < shareKbps
	}
}

func (z *zone) adjustLimit(now media.Instant, protected, limited []*member) {
	worst := slices.MinFunc(protected, func(a, b *member) int { return cmp.Compare(a.headroom(), b.headroom()) })
	if worst.headroom() > 0 {
		z.limit.raise(worst.headroom(), worst.capacity(), len(limited))
		return
	}
	if z.limit.lower(); z.limit.kbps == minLimitKbps {
		z.trialStart = now
	}
	// A full cell gives its cameras equal shares. One that has far more was limited for a passing dip of its own.
	meanCapacity := sumCapacity(limited) / float64(len(limited))
	for _, m := range limited {
		if m.capacity() > max(outlierFactor*meanCapacity, outlierFactor*worst.capacity(), m.requiredCapacity()) {
			m.hasLackedCapacity = false
		}
	}
}

// computeEqualShare returns the kbit/s of each limited camera if the watched ones keep only their low rate.
func (z *zone) computeEqualShare() float64 {
	remainingKbps, limitedCount := 0.0, 0.0
	for _, m := range z.members {
		if m.isLimited() {
			remainingKbps += m.baseline
			limitedCount++
		} else if m.isProtected() {
			remainingKbps += m.baseline - lowRateKbps
		}
	}
	return remainingKbps / max(limitedCount, 1)
}

// listFailedMembers returns the cameras for which a zone that has ended should not soon be tried again.
// Neighbors that share a cell stay available, since another watched camera may be in it.
func (z *zone) listFailedMembers() []*member {
	return z.listMembers(func(m *member) bool { return !z.isConfirmed && (m.IsWatched || !z.isShared) })
}
