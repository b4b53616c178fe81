package placement

import (
	"time"

	"example.com/fieldcam/internal/media"
)

const (
	// falseSuspicionLimit is the longest absence of a process that counts as a false suspicion.
	falseSuspicionLimit = 2 * time.Second
	minSuspicionDelay   = 100 * time.Millisecond
	maxSuspicionDelay   = falseSuspicionLimit
	dampingHalfLife     = 10 * time.Second
	// Each stall that ends before a suspicion adds latenessDelay, up to maxLatenessDelay. A host that stalls has many short
	// stalls for each long one.
	latenessDelay    = 200 * time.Millisecond
	maxLatenessDelay = 3 * latenessDelay
)

// damping delays the takeovers of unwatched cameras from a node that keeps missing heartbeats and returning.
// A takeover adds load to the survivors, so it would spread the overload of a slow node.
type damping struct {
	delay     time.Duration
	updatedAt media.Instant
}

// recordReturn raises the delay after a false suspicion that ends now. One alone costs a
// later failover little. A repeated one raises the delay above the absence.
func (d *damping) recordReturn(now media.Instant, absence time.Duration) {
	previous := d.getDelay(now)
	d.delay, d.updatedAt = minSuspicionDelay, now
	if previous >= minSuspicionDelay/2 {
		d.delay = min(max(d.delay, previous, 2*absence), maxSuspicionDelay)
	}
}

func (d *damping) recordLateness(now media.Instant) {
	previous := d.getDelay(now)
	d.delay, d.updatedAt = max(previous, min(previous+latenessDelay, maxLatenessDelay)), now
}

func (d *damping) getDelay(now media.Instant) time.Duration {
	return d.delay >> (max(now.Sub(d.updatedAt), 0) / dampingHalfLife)
}
