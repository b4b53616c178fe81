package controller

import (
	"cmp"
	"maps"
	"slices"
	"time"

	"example.com/fieldcam/internal/media"
	"example.com/fieldcam/internal/wire"
)

const (
	// cellInterval is the time between two calls of cells.updateLimits. Agents send their status as often.
	cellInterval = time.Second
	// cellReportLifetime keeps a camera in its zone through one lost message or a change of owner.
	cellReportLifetime = 2*cellInterval + cellInterval/2

	// zoneRadius is the distance in meters within which cameras may share a cell.
	zoneRadius    = 1500
	minBackoff    = 15 * time.Second
	maxBackoff    = 8 * time.Minute
	backoffGrowth = 4
)

// backoff keeps a camera out of new trials after one that did not help.
type backoff struct {
	until    media.Instant
	duration time.Duration
	// capacityKbps is what the camera had then. A fall to half of it ends the backoff.
	capacityKbps float64
}

type datedReport struct {
	cellReport
	addedAt media.Instant
}

// cells finds and limits the scopes of KindCell. A cell queues each modem separately, and a sender keeps its own
// queue short, so a crowded cell shows in the senders' capacity estimates and not as a common delay.
type cells struct {
	reports  map[media.CameraID]datedReport
	zones    []*zone
	backoffs map[media.CameraID]backoff
	// ranks is the latest result of Controller.rankWatchedCameras.
	ranks  map[media.CameraID]float64
	limits map[media.CameraID]wire.RateLimit
}

func newCells() *cells {
	return &cells{reports: map[media.CameraID]datedReport{}, backoffs: map[media.CameraID]backoff{}}
}

func (c *cells) updateLimits(now media.Instant, ranks map[media.CameraID]float64) {
	c.ranks = ranks
	c.limits = map[media.CameraID]wire.RateLimit{}
	maps.DeleteFunc(c.backoffs, func(_ media.CameraID, b backoff) bool { return now > b.until.Add(maxBackoff) })

	unassigned := c.listCurrentReports(now)
	c.zones = slices.DeleteFunc(c.zones, func(z *zone) bool { return !c.updateZone(now, z, &unassigned) })
	for _, watched := range slices.Clone(unassigned) {
		if c.allowsTrial(now, watched, unassigned) {
			z := newZone(now, watched.position())
			if c.updateZone(now, z, &unassigned) {
				c.zones = append(c.zones, z)
			}
		}
	}
}

// updateZone removes the cameras of z from unassigned, and reports whether z goes on.
func (c *cells) updateZone(now media.Instant, z *zone, unassigned *[]cellReport) bool {
	var nearby []cellReport
	*unassigned = slices.DeleteFunc(*unassigned, func(report cellReport) bool {
		isInside := report.isNear(z.center)
		if isInside {
			nearby = append(nearby, report)
		}
		return isInside
	})
	if z.update(now, nearby, c.ranks) {
		urgentKbps := max(z.limitKbps, z.computeEqualShare())
		for _, m := range z.listMembers((*member).isLimited) {
			c.limits[m.Camera] = wire.RateLimit{Kbps: uint32(z.limitKbps), UrgentKbps: uint32(urgentKbps), CoversWatched: m.isLowRate, ForcesLowRate: m.isLowRate}
		}
		return true
	}
	for _, m := range z.listFailedMembers() {
		duration := min(max(backoffGrowth*c.backoffs[m.Camera].duration, minBackoff), maxBackoff)
		c.backoffs[m.Camera] = backoff{now.Add(duration), duration, m.baseline}
	}
	return false
}

func (c *cells) isBackingOff(now media.Instant, report cellReport) bool {
	b, exists := c.backoffs[report.Camera]
	return exists && now < b.until && report.capacity() > b.capacityKbps/2
}

// allowsTrial reports whether watched is a watched camera outside any zone that lacks capacity, and most of the
// cameras that a trial around it would limit are not backing off.
func (c *cells) allowsTrial(now media.Instant, watched cellReport, unassigned []cellReport) bool {
	if !watched.IsWatched || !watched.LacksCapacity || c.isBackingOff(now, watched) ||
		slices.ContainsFunc(c.zones, func(z *zone) bool { return watched.isNear(z.center) }) {
		return false
	}
	balance := 0
	for _, report := range unassigned {
		switch {
		case report.IsWatched || !report.LacksCapacity || !report.isNear(watched.position()):
		case c.isBackingOff(now, report):
			balance--
		default:
			balance++
		}
	}
	return balance > 0
}

// addReports replaces the earlier reports of the same cameras, whichever node they came from.
func (c *cells) addReports(now media.Instant, reports []cellReport) {
	for _, report := range reports {
		// A camera's first estimate is often far too low.
		previous, hasPrevious := c.reports[report.Camera]
		isDeep := hasPrevious && report.CapacityKbps < report.CaptureKbps/2
		report.LacksCapacity = report.isBelowCaptureRate() && (report.LacksCapacity || previous.isBelowCaptureRate() || isDeep)
		c.reports[report.Camera] = datedReport{report, now}
	}
}

// listCurrentReports sorts by camera, so that all nodes form the same zones.
func (c *cells) listCurrentReports(now media.Instant) []cellReport {
	maps.DeleteFunc(c.reports, func(_ media.CameraID, r datedReport) bool { return now.Sub(r.addedAt) > cellReportLifetime })
	reports := make([]cellReport, 0, len(c.reports))
	for _, r := range c.reports {
		reports = append(reports, r.cellReport)
	}
	slices.SortFunc(reports, func(a, b cellReport) int { return cmp.Compare(a.Camera, b.Camera) })
	return reports
}
