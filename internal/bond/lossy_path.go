package bond

import (
	"slices"
	"time"

	"example.com/fieldcam/internal/media"
)

const (
	// minDuplicateInterval and maxCopiesPerRoundTrip space the copies of a resend.
	minDuplicateInterval  = 15 * time.Millisecond
	maxCopiesPerRoundTrip = 4
)

// isLossy reports whether a watched camera spends extra packets on the losses of p.
func (p *path) isLossy() bool { return p.lossRatio >= unreliableLoss && !p.isUnwatched }

// hasLossyLivePath reports whether a lossy path carries live data.
func (s *Sender) hasLossyLivePath() bool {
	return slices.ContainsFunc(s.paths, func(p *path) bool { return p.isLossy() && !p.isStalled && !s.isIneligibleForLive(p) })
}

// selectResendPath returns the path for a resend while hasLossyLivePath, or nil if that path is full.
// All later frames wait for a resend, so it counts the loss penalty twice and may fill a queue to twice its target.
// New bytes take the lossy path instead, and no capacity is lost.
func (s *Sender) selectResendPath(now media.Instant) (selected *path) {
	earliestArrival := media.Never
	for _, p := range s.paths {
		if arrival := p.predictArrival(now).Add(p.lossPenalty); arrival < earliestArrival && !p.isStalled && !s.isIneligibleForLive(p) {
			selected, earliestArrival = p, arrival
		}
	}
	if selected.claimSendTime(now, s.liveClass(), 2*s.tuning.QueueTarget) > now {
		return nil
	}
	return selected
}

// duplicateResends queues the overdue resends of lossy, idle paths again, and reports whether there was one.
// Waiting for each of several losses in turn would take more round trips than the live deadline has. A resend is
// overdue after half of the time that it had left until Tuning.RepairAge, so an ack usually comes first for a young frame.
func (s *Sender) duplicateResends(now media.Instant) (hasCopy bool) {
	if s.isInShortage(now) {
		// The losses may be those of a full shared link, and copies would sustain them.
		return false
	}
	for _, p := range s.paths {
		if p.isStalled || !p.isLossy() || p.busyUntil.Sub(now) > s.tuning.QueueTarget/2 || s.needsParity(now, p) {
			continue
		}
		packets, minInterval := p.packetsInFlight(), max(minDuplicateInterval, p.baseDelay()/maxCopiesPerRoundTrip)
		for index := range packets {
			packet := &packets[index]
			if !packet.isLive || !packet.isResend || packet.isRedundant {
				continue
			}
			frame := packet.fragments[0].frame
			interval := max(frame.CapturedAt.Add(s.tuning.RepairAge-p.delay/2).Sub(packet.SentAt)/2, minInterval)
			if frame.state == frameLive && now.Sub(packet.SentAt) >= interval && now.Sub(frame.CapturedAt) < maxCatchUpAge {
				packet.requeueFragments()
				hasCopy = true
			}
		}
	}
	return hasCopy
}
