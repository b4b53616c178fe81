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

// damping delays takeovers from a node that keeps missing heartbeats and returning. A takeover adds
// load to the survivors, so takeovers from a node that is only slow would spread the overload.
type damping struct {
	delay     time.Duration
	updatedAt media.Instant
}

// recordReturn doubles the delay if the absence that ends now was a false suspicion.
func (d *damping) recordReturn(now media.Instant, absence time.Duration) {
	if absence <= falseSuspicionLimit {
		d.delay, d.updatedAt = min(max(2*d.getDelay(now), minSuspicionDelay), maxSuspicionDelay), now
	}
}

func (d *damping) getDelay(now media.Instant) time.Duration {
	return d.delay >> (max(now.Sub(d.updatedAt), 0) / dampingHalfLife)
}
