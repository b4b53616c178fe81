package controller

import (
	"cmp"
	"math"
	"slices"

	"example.com/fieldcam/internal/media"
)

const (
	// cellReturnTime replaces returnTime, since a cell's signal takes reportDelay.
	cellReturnTime = 8 * cellInterval
	// deficitPerLevel is the part of its demand that a watched camera lacks for each unit of a cell's level above 1.
	deficitPerLevel = 0.05
	// lowRateKbps is the capacity that a watched camera needs for typical low-rate video and audio.
	lowRateKbps = 325
	// liveOverheadKbps is what a camera sends beside its limit: audio, events, status and their headers.
	liveOverheadKbps = 80
)

// startBudget takes a zone whose trial has just helped.
func (z *zone) startBudget(now media.Instant) {
	// One watched camera may have weak modems. If none has its capture rate, the cell is too small for them.
	protected := z.listMembers((*member).isProtected)
	isTooSmall := !slices.ContainsFunc(protected, func(m *member) bool { return m.CapacityKbps >= m.CaptureKbps })
	for _, m := range z.members {
		if m.ceiling = m.capacity(); isTooSmall && len(protected) > 1 {
			m.ceiling = math.Inf(1)
		}
	}
	l := z.estimateLoad()
	z.congestedAt, z.budgetKbps = now, float64(l.TotalKbps)
	z.capacityKbps = max(cmp.Or(z.capacityKbps, z.estimateFirstCapacity()), z.budgetKbps)
	if isTooSmall && len(protected) > 1 {
		z.capacityKbps = z.budgetKbps
		for _, m := range protected {
			z.shiftLowRateShare(-m.computeHeadroom(), 1, l)
		}
	}
}

// estimateFirstCapacity takes the lower quartile of the shares, because the estimates of late members were still falling.
func (z *zone) estimateFirstCapacity() float64 {
	members := z.listMembers(func(m *member) bool { return m.hasLackedCapacity && !m.isIndependent })
	if len(members) == 0 {
		return 0
	}
	slices.SortFunc(members, func(a, b *member) int { return cmp.Compare(a.lowest, b.lowest) })
	return members[len(members)/4].lowest * float64(len(members))
}

// adjustBudget takes a zone outside a trial. It is congested while a watched camera has no headroom.
func (z *zone) adjustBudget(now media.Instant, protected, limited []*member) {
	l := z.estimateLoad()
	worst := slices.MinFunc(protected, func(a, b *member) int { return cmp.Compare(a.computeHeadroom(), b.computeHeadroom()) })
	if worst.computeHeadroom() >= 0 {
		z.raiseBudget(now, cellReturnTime, l)
		return
	}
	if now.Sub(z.congestedAt) >= reportDelay {
		z.capacityKbps = float64(l.TotalKbps)
	}
	z.congestedAt = now
	z.cutBudget(float64(l.TotalKbps), 1-worst.computeHeadroom()/worst.computeDemand()/deficitPerLevel)
	if z.divideBudget(l); z.limitKbps == minLimitKbps {
		z.trialStart = now
	}
	releaseOutliers(limited, worst.capacity())
}

// estimateLoad works from demands and limits, since the measured traffic of a few cameras varies with every keyframe.
func (z *zone) estimateLoad() *load {
	var l load
	for _, m := range z.members {
		savingKbps := uint32(max(m.requiredCapacity()-lowRateKbps, 0))
		switch {
		case m.isProtected():
			l.TotalKbps += uint32(min(m.computeDemand(), m.capacity()))
			l.ReducibleKbps += savingKbps
		case m.isLowRate:
			l.TotalKbps += lowRateKbps
			l.ReducedKbps += savingKbps
		}
		if m.isLimited() {
			l.LimitedKbps += uint32(min(z.limitKbps, m.capacity()))
			l.LimitedCount++
			l.TotalKbps += liveOverheadKbps
		}
	}
	l.TotalKbps += l.LimitedKbps
	return &l
}

// markLowRateMembers leaves the most watched camera at its full rate. It falls back by itself if it must.
func (z *zone) markLowRateMembers(ranks map[media.CameraID]float64) {
	for _, m := range z.members {
		m.isLowRate = false
	}
	watched := z.listMembers((*member).isProtected)
	slices.SortStableFunc(watched, func(a, b *member) int { return cmp.Compare(ranks[a.Camera], ranks[b.Camera]) })
	for index := range len(watched) - 1 {
		watched[index].isLowRate = float64(index) < z.lowRateShare*float64(len(watched))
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
