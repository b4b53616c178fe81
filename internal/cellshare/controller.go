package cellshare

import (
	"maps"
	"slices"
	"time"

	"example.com/fieldcam/internal/media"
	"example.com/fieldcam/internal/wire"
)

const (
	// Interval is the time between two calls of Controller.Update. Agents send their status as often.
	Interval = time.Second
	// LimitDuration is how long a sender keeps a limit. It covers three lost renewals.
	LimitDuration = 4*Interval + Interval/2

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

// Controller decides the rate limits. The zero value is not usable.
type Controller struct {
	reports  map[media.CameraID]datedReport
	zones    []*zone
	backoffs map[media.CameraID]backoff
	limits   map[media.CameraID]wire.RateLimit
}

// NewController returns a controller that limits no camera.
func NewController() *Controller {
	return &Controller{reports: map[media.CameraID]datedReport{}, backoffs: map[media.CameraID]backoff{}}
}

// Update returns the limits to send now, which the caller must not modify. A zero limit lifts the previous one.
func (c *Controller) Update(now media.Instant) map[media.CameraID]wire.RateLimit {
	limits := map[media.CameraID]wire.RateLimit{}
	for camera, previous := range c.limits {
		if previous.Kbps > 0 {
			limits[camera] = wire.RateLimit{}
		}
	}
	c.limits = limits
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
	return limits
}

// updateZone removes the cameras of z from unassigned, and reports whether z goes on.
func (c *Controller) updateZone(now media.Instant, z *zone, unassigned *[]Report) bool {
	var nearby []Report
	*unassigned = slices.DeleteFunc(*unassigned, func(report Report) bool {
		isInside := report.isNear(z.center)
		if isInside {
			nearby = append(nearby, report)
		}
		return isInside
	})
	if z.update(now, nearby) {
		urgentKbps := max(z.limit.kbps, z.computeEqualShare())
		for _, m := range z.listMembers((*member).isLimited) {
			c.limits[m.Camera] = wire.RateLimit{Kbps: uint32(z.limit.kbps), UrgentKbps: uint32(urgentKbps), Duration: LimitDuration}
		}
		return true
	}
	for _, m := range z.listFailedMembers() {
		duration := min(max(backoffGrowth*c.backoffs[m.Camera].duration, minBackoff), maxBackoff)
		c.backoffs[m.Camera] = backoff{now.Add(duration), duration, m.baseline}
	}
	return false
}

func (c *Controller) isBackingOff(now media.Instant, report Report) bool {
	b, exists := c.backoffs[report.Camera]
	return exists && now < b.until && report.capacity() > b.capacityKbps/2
}

// allowsTrial reports whether watched is a watched camera outside any zone that lacks capacity, and most of the
// cameras that a trial around it would limit are not backing off.
func (c *Controller) allowsTrial(now media.Instant, watched Report, unassigned []Report) bool {
	if !watched.IsWatched || !watched.lacksCapacity || c.isBackingOff(now, watched) ||
		slices.ContainsFunc(c.zones, func(z *zone) bool { return watched.isNear(z.center) }) {
		return false
	}
	balance := 0
	for _, report := range unassigned {
		switch {
		case report.IsWatched || !report.lacksCapacity || !report.isNear(watched.position()):
		case c.isBackingOff(now, report):
			balance--
		default:
			balance++
		}
	}
	return balance > 0
}
