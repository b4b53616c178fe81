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
	// stabilityFactor multiplies the suspicion delay to give the extra wait before load returns.
	stabilityFactor = 10
)

// damping delays the takeovers of unwatched cameras from a node that keeps missing heartbeats and returning, and the
// return of load to it. A takeover adds load to the survivors, so it would spread the overload of a slow node.
type damping struct {
	delay     time.Duration
	updatedAt media.Instant
}

// recordReturn raises the delay if the absence that ends now was a false suspicion. One alone costs a
// later failover little. A repeated one raises the delay above the absence.
func (d *damping) recordReturn(now media.Instant, absence time.Duration) {
	if absence > falseSuspicionLimit {
		return
	}
	previous := d.getDelay(now)
	d.delay, d.updatedAt = minSuspicionDelay, now
	if previous >= minSuspicionDelay/2 {
		d.delay = min(max(d.delay, previous, 2*absence), maxSuspicionDelay)
	}
}

func (d *damping) getDelay(now media.Instant) time.Duration {
	return d.delay >> (max(now.Sub(d.updatedAt), 0) / dampingHalfLife)
}
