package bond

import (
	"time"

	"example.com/fieldcam/internal/media"
)

const (
	// duplicateInterval separates the copies of a resend.
	duplicateInterval = 15 * time.Millisecond
	// minDuplicateAge spares the frames that have time for many resends.
	minDuplicateAge = 200 * time.Millisecond
)

// isLossy reports whether a watched camera spends extra packets on the losses of p.
func (p *path) isLossy() bool { return p.lossRatio >= unreliableLoss && !p.isUnwatched }

// duplicateResend queues one unacknowledged resend again if its path is lossy and idle, and reports whether it did.
// Waiting for each of several losses in turn would take more round trips than the live deadline has.
func (s *Sender) duplicateResend(now media.Instant) bool {
	for _, p := range s.paths {
		if p.isStalled || !p.isLossy() || p.busyUntil.Sub(now) > s.tuning.QueueTarget/2 {
			continue
		}
		packets := p.packetsInFlight()
		for index := range packets {
			packet := &packets[index]
			if !packet.isLive || !packet.isResend || packet.isRedundant || now.Sub(packet.SentAt) < duplicateInterval {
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
