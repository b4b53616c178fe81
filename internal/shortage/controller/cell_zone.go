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
	// idleTimeout keeps a zone through a dispatcher's change from one of its cameras to another.
	idleTimeout = 2 * time.Second
)

// zone is the area around a watched camera in which unwatched cameras have one common limit.
//
// No camera knows its cell, so a zone starts with a trial: it sets the lowest limit, and sees whose capacity
// rises. Its budget then follows the cell's capacity, like that of any scope.
// Each return to the lowest limit is another trial.
type zone struct {
	center    media.Position
	startedAt media.Instant
	members   []*member
	budget
	totalCapacity float64
	// trialStart is media.Never outside a trial.
	trialStart    media.Instant
	lastWatchedAt media.Instant
	// isShared says that the last trial raised the members' total capacity, and isConfirmed that one also
	// helped a watched camera.
	isShared, isConfirmed bool
}

func newZone(now media.Instant, center media.Position) *zone {
	return &zone{center: center, startedAt: now, budget: budget{limitKbps: minLimitKbps}, trialStart: now, lastWatchedAt: now}
}

func (z *zone) listMembers(matches func(*member) bool) []*member {
	return slices.DeleteFunc(slices.Clone(z.members), func(m *member) bool { return !matches(m) })
}

// update takes the reports of the cameras within zoneRadius, and reports whether the zone goes on.
func (z *zone) update(now media.Instant, reports []cellReport, ranks map[media.CameraID]float64) bool {
	z.updateMembers(now, reports)
	if z.trialStart != media.Never && !z.updateTrial(now) {
		return false
	}
	z.markIndependentMembers()
	z.markLowRateMembers(ranks)
	protected, limited := z.listMembers((*member).isProtected), z.listMembers((*member).isLimited)
	if !slices.ContainsFunc(limited, func(m *member) bool { return m.capacity() > z.limitKbps }) {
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
		z.adjustBudget(now, protected, limited)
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
		if m == nil && (report.IsWatched || report.LacksCapacity) {
			m = &member{joinedAt: now, lowest: math.Inf(1), ceiling: math.Inf(1)}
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
		z.isConfirmed, z.trialStart = true, media.Never
		z.markIndependentMembers()
		z.startBudget(now)
	}
	return hasHelped || elapsed <= trialTimeout
}

// markIndependentMembers finds the cameras on weak links of their own. The result holds for one update, because
// the estimate of a limited camera can be far too low, and one that is released by mistake takes a full share of the cell.
func (z *zone) markIndependentMembers() {
	shareKbps := findMedianPeak(slices.Clone(z.members))
	for _, m := range z.members {
		m.isIndependent = z.isConfirmed && m.peak < min(minGain*m.baseline, shareKbps/outlierFactor)
	}
}

// releaseOutliers takes the limited cameras of a full cell, which gives them equal shares. One that has far more
// was limited for a brief dip of its own.
func releaseOutliers(limited []*member, watchedKbps float64) {
	shareKbps := max(sumCapacity(limited)/float64(len(limited)), watchedKbps)
	for _, m := range limited {
		if m.capacity() > max(outlierFactor*shareKbps, m.requiredCapacity()) {
			m.hasLackedCapacity = false
		}
	}
}

// listFailedMembers returns the cameras for which a zone that has ended should not soon be tried again.
// Neighbors that share a cell stay available, since another watched camera may be in it.
func (z *zone) listFailedMembers() []*member {
	return z.listMembers(func(m *member) bool { return !z.isConfirmed && (m.IsWatched || !z.isShared) })
}
