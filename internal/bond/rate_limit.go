package bond

import (
	"time"

	"example.com/fieldcam/internal/media"
)

const (
	// MinRateLimit is the share, in bits per second, that a limited camera keeps beside its live audio and events.
	MinRateLimit = 32_000
	// MaxRateLimitDuration is the longest that a limit lasts without renewal.
	MaxRateLimitDuration = 10 * time.Second
	// minSpoolHeadroom is the capture time for which a spool must have space, for its camera to accept a limit.
	minSpoolHeadroom = time.Minute
	// maxRateLimitBurst is the unused time that a limited sender may make up for.
	maxRateLimitBurst = 100 * time.Millisecond
)

// RateLimit asks an unwatched camera to spool its main video, and to upload its spool slowly.
type RateLimit struct {
	// Rate is in bits per second. Zero lifts the limit.
	Rate     int
	Duration time.Duration
}

// SpoolUsage is the state of the spool that a limit would fill.
type SpoolUsage struct{ BacklogBytes, FreeBytes uint64 }

// rateLimiter paces whole frames, so that each is still a packet train that measures its path.
type rateLimiter struct {
	// rate is in bits per second.
	rate                   int
	expiresAt, nextFrameAt media.Instant
	lastPath               *path
}

// SetRateLimit replaces the sender's limit. The limit does not apply while the camera is watched, and is
// ignored unless half of the spool, and a minute of capture, are free.
func (s *Sender) SetRateLimit(now media.Instant, limit RateLimit, spool SpoolUsage) {
	minFreeBytes := max(spool.BacklogBytes, uint64(s.estimateCaptureRate(now)*toSeconds(minSpoolHeadroom)))
	s.limiter.rate = max(limit.Rate, MinRateLimit)
	s.limiter.expiresAt = now.Add(min(limit.Duration, MaxRateLimitDuration))
	if limit.Rate <= 0 || spool.FreeBytes <= minFreeBytes {
		s.limiter.expiresAt = distantPast
	}
	s.updateHolds(now)
}

func (s *Sender) isRateLimited(now media.Instant) bool {
	return now < s.limiter.expiresAt && !s.feedback.demand.Has(media.DemandWatched)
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
	return s.backfill.findPending(now, p, s.feedback.backfillCredit, !isPaced)
}

// chargeBackfillFrame postpones the next backfill frame by the time that frame takes at the limit.
func (s *Sender) chargeBackfillFrame(now media.Instant, p *path, frame *outgoingFrame) {
	if limiter := &s.limiter; s.isPathLimited(now, p) {
		duration := time.Duration(8*frame.EncodedSize()) * time.Second / time.Duration(limiter.rate)
		limiter.nextFrameAt = max(limiter.nextFrameAt, now.Add(-maxRateLimitBurst)).Add(duration)
		limiter.lastPath = p
	}
}
