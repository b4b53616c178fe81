package controller

import (
	"cmp"
	"maps"
	"math"
	"slices"
	"time"

	"example.com/fieldcam/internal/media"
	"example.com/fieldcam/internal/wire"
)

const (
	renewalInterval = time.Second
	// A camera's first limit passes the longest queues, and is sent in firstLimitCount updates in a row.
	firstLimitCount = 3
	// limitDuration is how long a sender keeps a limit. It covers three lost renewals.
	limitDuration = 4*renewalInterval + renewalInterval/2
	// A rate that changes by less than 1/minChangeDivisor waits for the next renewal.
	minChangeDivisor = 8
	// maxLimitKbps exceeds what any camera sends.
	maxLimitKbps = 1_000_000
)

// sentLimit is the last limit that a camera was sent.
type sentLimit struct {
	wire.RateLimit
	// age counts the updates in which the camera has had any limit.
	age int
}

// selectDueLimits returns the limits that have changed, and those whose turn it is to be renewed.
func (c *Controller) selectDueLimits(cameras []Camera) map[media.CameraID]wire.RateLimit {
	scopes := slices.DeleteFunc(slices.Collect(maps.Keys(c.scopes)), func(scope Scope) bool { return !c.scopes[scope].isLimiting })
	if len(scopes)+len(c.cells.limits)+len(c.sentLimits) == 0 {
		return nil
	}
	var ranks map[media.CameraID]float64
	if slices.ContainsFunc(scopes, func(scope Scope) bool { return c.scopes[scope].lowRateShare > 0 }) {
		ranks = c.rankWatchedCameras()
	}
	previous := c.sentLimits
	due := map[media.CameraID]wire.RateLimit{}
	c.sentLimits = make(map[media.CameraID]sentLimit, len(previous))
	for index := range cameras {
		camera := &cameras[index]
		limit, sent := c.computeLimit(camera, scopes, ranks), previous[camera.ID]
		isRenewed := limit.Kbps > 0 && (sent.age < firstLimitCount || (int(camera.ID)+c.updateCount)%int(renewalInterval/Interval) == 0)
		// With no path, a camera's edges and carriers are unknown, so it keeps its limit until that expires.
		if isUnknown := len(camera.Paths) == 0 && limit.Kbps == 0; isRenewed || differsMuch(limit, sent.RateLimit) && !isUnknown {
			due[camera.ID], sent.RateLimit = limit, limit
		}
		if sent.age++; sent.Kbps > 0 {
			c.sentLimits[camera.ID] = sent
		}
	}
	return due
}

// computeLimit combines the limits of the camera's scopes into the strictest.
func (c *Controller) computeLimit(camera *Camera, scopes []Scope, ranks map[media.CameraID]float64) wire.RateLimit {
	limit, isLimited := c.cells.limits[camera.ID]
	if !isLimited {
		limit = wire.RateLimit{Kbps: maxLimitKbps, UrgentKbps: maxLimitKbps, ExemptPaths: math.MaxUint8}
	}
	rank, hasViewers := ranks[camera.ID]
	for _, scope := range scopes {
		if !c.includes(scope, camera) {
			continue
		}
		state := c.scopes[scope]
		isLimited, limit.CoversWatched = true, true
		limit.Kbps = uint32(min(float64(limit.Kbps), state.limitKbps))
		limit.UrgentKbps = uint32(min(float64(limit.UrgentKbps), state.urgentKbps))
		limit.ForcesLowRate = limit.ForcesLowRate || hasViewers && rank < state.lowRateShare
		limit.ExemptPaths &= c.findExemptPaths(scope, camera)
	}
	if !isLimited {
		return wire.RateLimit{}
	}
	limit.Duration, limit.ForcesLowRate = limitDuration, limit.ForcesLowRate && camera.computeLowRateSaving() > 0
	return limit
}

// findExemptPaths returns the paths of other carriers. A path's edge changes too often for it to be exempt from a node's limit.
func (c *Controller) findExemptPaths(scope Scope, camera *Camera) (mask uint8) {
	for index := range camera.Paths {
		if path := &camera.Paths[index]; scope.Kind == KindCarrier && !c.carries(scope, camera, path) {
			mask |= 1 << path.ID
		}
	}
	return mask
}

// rankWatchedCameras gives each camera with a viewer a rank in [0, 1), the least watched first.
func (c *Controller) rankWatchedCameras() map[media.CameraID]float64 {
	counts := sumViewerCounts(slices.AppendSeq(slices.Collect(maps.Values(c.viewerCounts)), maps.Values(c.outside.viewerCounts)))
	ranks := make(map[media.CameraID]float64, len(counts))
	compareCounts := func(a, b media.CameraID) int { return cmp.Or(cmp.Compare(counts[a], counts[b]), cmp.Compare(a, b)) }
	for index, camera := range slices.SortedFunc(maps.Keys(counts), compareCounts) {
		ranks[camera] = float64(index) / float64(len(counts))
	}
	return ranks
}

func sumViewerCounts(reports []*report) map[media.CameraID]uint32 {
	counts := map[media.CameraID]uint32{}
	for _, r := range reports {
		for camera, count := range r.ViewerCounts {
			counts[camera] += count
		}
	}
	return counts
}

func differsMuch(a, b wire.RateLimit) bool {
	differs := func(x, y uint32) bool { return max(x, y)-min(x, y) > max(x, y)/minChangeDivisor }
	if differs(a.Kbps, b.Kbps) || differs(a.UrgentKbps, b.UrgentKbps) {
		return true
	}
	a.Kbps, a.UrgentKbps = b.Kbps, b.UrgentKbps
	return a != b
}
