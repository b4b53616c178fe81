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
	// trainBytes is enough to measure a path. At MinRateLimit, a train follows well within receiver.ExpiryInterval.
	trainBytes = 4 * wire.MaxPlaintextSize
)

// rateLimiter paces all backfill but events, resends included, in packet trains.
type rateLimiter struct {
	limit wire.RateLimit
	// rate, in bits per second, covers live main video and backfill. backfillRate is what the first leaves.
	rate, backfillRate     int
	remainingTrainBytes    int
	holdsMain              bool
	expiresAt, nextTrainAt media.Instant
	lastPath               *path
}

// SetSpoolUsage makes the backlog urgent from a tenth of the spool, or with less than minSpoolHeadroom free, which
// leaves the rest for an outage. A deferred backlog is never urgent. Call it about once a second, with the totals of all spools that share the space.
func (s *Sender) SetSpoolUsage(now media.Instant, backlogBytes, freeBytes int64) {
	s.isBacklogUrgent = !s.deferral.defersBackfill() && (backlogBytes >= freeBytes/(urgentBacklogDivisor-1) ||
		float64(freeBytes) <= s.estimateCaptureRate(now)*minSpoolHeadroom.Seconds())
}

// SetRateLimit replaces the sender's limit. Below the rate of its main video, an unwatched camera spools that and uploads slowly.
func (s *Sender) SetRateLimit(now media.Instant, limit wire.RateLimit) {
	kbps := limit.Kbps
	if s.isBacklogUrgent {
		kbps = limit.UrgentKbps
	}
	s.limiter.limit = limit
	s.limiter.rate = max(1000*int(min(kbps, math.MaxInt32/1000)), MinRateLimit)
	s.limiter.expiresAt = now.Add(min(limit.Duration, MaxRateLimitDuration))
	if kbps == 0 {
		s.limiter.expiresAt = estimate.DistantPast
	}
	s.updateHolds(now)
}

func (s *Sender) isRateLimited(now media.Instant) bool {
	return now < s.limiter.expiresAt && (s.limiter.limit.CoversWatched || !s.feedback.Demand.Has(media.DemandWatched))
}

// hasLowestLimit reports a shortage in which the cluster has only the watched video left to serve.
func (s *Sender) hasLowestLimit(now media.Instant) bool {
	return s.isRateLimited(now) && s.limiter.rate == MinRateLimit
}

func (s *Sender) isLowRateForced(now media.Instant) bool {
	return now < s.limiter.expiresAt && s.limiter.limit.ForcesLowRate
}

// updateLimiter divides the limit between live main video and backfill.
func (s *Sender) updateLimiter(now media.Instant) {
	l, main, isLimited := &s.limiter, &s.live[media.SeriesMain], s.isRateLimited(now)
	if !isLimited && !l.holdsMain {
		return
	}
	mainRate, frames := int(8*main.stream.estimateRate(now)), main.frames.Items()
	// A fleet whose limits end together must not send all of its held GOPs at once.
	awaitsKeyframe := l.holdsMain && len(frames) > 0 && !frames[len(frames)-1].IsKeyframe()
	l.holdsMain = !s.feedback.Demand.Has(media.DemandWatched) && (isLimited && l.rate < mainRate || awaitsKeyframe)
	backfillRate := l.rate
	if !l.holdsMain && !s.fallback.isActive && !s.deferral.holdsLive {
		backfillRate = max(l.rate-mainRate, MinRateLimit)
	}
	if l.nextTrainAt > now {
		l.nextTrainAt = now.Add(time.Duration(float64(l.nextTrainAt.Sub(now)) * float64(l.backfillRate) / float64(backfillRate)))
	}
	l.backfillRate = backfillRate
}

func (s *Sender) isPathLimited(now media.Instant, p *path) bool {
	return s.isRateLimited(now) && !p.modem.config.IsUnmetered && s.limiter.limit.ExemptPaths&(1<<p.id) == 0
}

// findBackfillFrame returns the backfill frame to send next on p, or nil.
func (s *Sender) findBackfillFrame(now media.Instant, p *path) *outgoingFrame {
	dueAt := s.limiter.nextTrainAt
	if p == s.limiter.lastPath {
		// Another path gets the first turn, so that every cell carries its part and every estimate stays current.
		dueAt = dueAt.Add(maxRateLimitBurst / 2)
	}
	if s.isPathLimited(now, p) && s.limiter.remainingTrainBytes <= 0 && now < dueAt {
		s.lowerDeadline(min(dueAt, s.limiter.expiresAt))
		return s.backfill.findPending(now, p, s.feedback.BackfillCredit, scopeEvents)
	}
	if s.deferral.defersBackfill() && !p.modem.config.IsUnmetered {
		return s.backfill.findPending(now, p, s.feedback.BackfillCredit, scopeUndeferred)
	}
	return s.backfill.findPending(now, p, s.feedback.BackfillCredit, scopeAll)
}

// chargeBackfill postpones the next train by the time that size bytes take at the limit.
func (s *Sender) chargeBackfill(now media.Instant, p *path, size int) {
	if l := &s.limiter; s.isPathLimited(now, p) {
		if l.remainingTrainBytes <= 0 {
			l.remainingTrainBytes, l.lastPath = trainBytes, p
		}
		l.remainingTrainBytes -= size
		duration := time.Duration(8*size) * time.Second / time.Duration(l.backfillRate)
		l.nextTrainAt = max(l.nextTrainAt, now.Add(-maxRateLimitBurst)).Add(duration)
	}
}
