package bond

import (
	"math"
	"time"

	"example.com/fieldcam/internal/bond/estimate"
	"example.com/fieldcam/internal/media"
	"example.com/fieldcam/internal/wire"
)

const (
	// MinRateLimit is the share, in bits per second, that a limited camera keeps beside its live audio and events.
	MinRateLimit = 32_000
	// MaxRateLimitDuration is the longest that a limit lasts without renewal.
	MaxRateLimitDuration = 10 * time.Second
	// A backlog is urgent from 1/urgentBacklogDivisor of the spool, or if the free space holds less than minSpoolHeadroom of capture.
	urgentBacklogDivisor = 10
	minSpoolHeadroom     = time.Minute
	// maxRateLimitBurst is the unused time that a limited sender may make up for.
	maxRateLimitBurst = 100 * time.Millisecond
)

// rateLimiter paces whole frames, so that each is still a packet train that measures its path.
type rateLimiter struct {
	// rate is in bits per second.
	rate                   int
	expiresAt, nextFrameAt media.Instant
	lastPath               *path
}

// SetSpoolUsage makes the backlog urgent from a tenth of the spool, or with less than minSpoolHeadroom free, which
// leaves the rest for an outage. Call it about once a second, with the totals of all spools that share the space.
func (s *Sender) SetSpoolUsage(now media.Instant, backlogBytes, freeBytes int64) {
	s.isBacklogUrgent = backlogBytes >= freeBytes/(urgentBacklogDivisor-1) ||
		float64(freeBytes) <= s.estimateCaptureRate(now)*minSpoolHeadroom.Seconds()
}

// SetRateLimit replaces the sender's limit. While the camera is unwatched, it then spools its main video and uploads slowly.
func (s *Sender) SetRateLimit(now media.Instant, limit wire.RateLimit) {
	kbps := limit.Kbps
	if s.isBacklogUrgent {
		kbps = limit.UrgentKbps
	}
	s.limiter.rate = max(1000*int(min(kbps, math.MaxInt32/1000)), MinRateLimit)
	s.limiter.expiresAt = now.Add(min(limit.Duration, MaxRateLimitDuration))
	if kbps == 0 {
		s.limiter.expiresAt = estimate.DistantPast
	}
	s.updateHolds(now)
}

func (s *Sender) isRateLimited(now media.Instant) bool {
	return now < s.limiter.expiresAt && !s.feedback.Demand.Has(media.DemandWatched)
}

func (s *Sender) isPathLimited(now media.Instant, p *path) bool {
	return s.isRateLimited(now) && !p.modem.config.IsUnmetered
}

// findBackfillFrame returns the backfill frame to send next on p, or nil.
func (s *Sender) findBackfillFrame(now media.Instant, p *path) *outgoingFrame {
	dueAt := s.limiter.nextFrameAt
	if p == s.limiter.lastPath {
		// Another path gets the first turn, so that every cell carries its part and every estimate stays current.
		dueAt = dueAt.Add(maxRateLimitBurst / 2)
	}
	isPaced := s.isPathLimited(now, p) && now < dueAt
	if isPaced {
		s.lowerDeadline(min(dueAt, s.limiter.expiresAt))
	}
	return s.backfill.findPending(now, p, s.feedback.BackfillCredit, !isPaced)
}

// chargeBackfillFrame postpones the next backfill frame by the time that frame takes at the limit.
func (s *Sender) chargeBackfillFrame(now media.Instant, p *path, frame *outgoingFrame) {
	if limiter := &s.limiter; s.isPathLimited(now, p) {
		duration := time.Duration(8*frame.EncodedSize()) * time.Second / time.Duration(limiter.rate)
		limiter.nextFrameAt = max(limiter.nextFrameAt, now.Add(-maxRateLimitBurst)).Add(duration)
		limiter.lastPath = p
	}
}
