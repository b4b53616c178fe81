package bond

import (
	"time"

	"example.com/fieldcam/internal/media"
)

const (
	// minDuplicateInterval and maxCopiesPerRoundTrip space the copies of a resend.
	minDuplicateInterval  = 15 * time.Millisecond
	maxCopiesPerRoundTrip = 8
	// minDuplicateAge spares the frames that have time for many resends.
	minDuplicateAge = 200 * time.Millisecond
)

// isLossy reports whether a watched camera spends extra packets on the losses of p.
func (p *path) isLossy() bool { return p.lossRatio >= unreliableLoss && !p.isUnwatched }

// duplicateResend queues one unacknowledged resend again if its path is lossy and idle, and reports whether it did.
// Waiting for each of several losses in turn would take more round trips than the live deadline has.
func (s *Sender) duplicateResend(now media.Instant) bool {
	if s.isInShortage(now) {
		// The losses may be those of a full shared link, and copies would sustain them.
		return false
	}
	for _, p := range s.paths {
		if p.isStalled || !p.isLossy() || p.busyUntil.Sub(now) > s.tuning.QueueTarget/2 || s.needsParity(now, p) {
			continue
		}
		packets, interval := p.packetsInFlight(), max(minDuplicateInterval, p.baseDelay()/maxCopiesPerRoundTrip)
		for index := range packets {
			packet := &packets[index]
			if !packet.isLive || !packet.isResend || packet.isRedundant || now.Sub(packet.SentAt) < interval {
				continue
			}
			if age := now.Sub(packet.fragments[0].frame.CapturedAt); age > minDuplicateAge && age < maxCatchUpAge {
				packet.requeueFragments()
				return true
			}
		}
	}
	return false
}
