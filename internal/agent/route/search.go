package route

import (
	"time"

	"example.com/fieldcam/internal/media"
)

// journal/route-search.md has the reasons for these values.
const (
	// A silent path starts a round of queries after minRoundInterval, and again each time that its silence has doubled.
	// One whose silences are all shorter starts a round every intermittentRoundInterval.
	minRoundInterval          = 500 * time.Millisecond
	maxRoundInterval          = 4 * time.Second
	intermittentRoundInterval = 2 * time.Second
	// idleRoundInterval replaces maxRoundInterval and upgradeInterval for a camera that saves every byte.
	idleRoundInterval = time.Minute
	// A round has at most this many queries over UDP, and this many connections of each TLS class.
	maxUDPQueries = 32
	maxTLSQueries = 3
	// connectionTimeout is how long a connection counts against maxTLSQueries before another candidate replaces it.
	connectionTimeout = 5 * time.Second
	// selectionDelay lets the other replies of a round arrive after the first.
	selectionDelay = 50 * time.Millisecond
	// replyLifetime is how long a reply is a reason to move the path, beyond the time that it took.
	replyLifetime = time.Second

	// fallbackDelay is the silence, without a reply over UDP, after which TLS is tried.
	fallbackDelay = time.Second
	// A search ends when a packet is acknowledged that was sent settleTime after the path last began to work.
	settleTime = time.Second

	// A class that answers queries, but in which the path does not settle, is skipped after a timeout: a firewall may pass
	// only small packets, or the first of each flow. The timeout is long and doubles with each pass through the classes,
	// because the cause may be an overloaded cluster.
	minClassTimeout = 5 * time.Second
	maxClassTimeout = time.Minute

	// A path that works in a higher class sends upgradeQueryCount queries in the lower ones at this interval.
	upgradeInterval   = 3 * time.Second
	upgradeQueryCount = 3
	// An upgrade that is undone within relapseTime doubles the wait before the next.
	relapseTime     = 10 * time.Second
	maxUpgradeDelay = 10 * time.Minute
)

// Search chooses the routes of one path. It keeps the route that carries authenticated traffic. While the path is
// silent it sends rounds of small queries over all candidates, with fresh lookups, and selects the best one that a node
// answers. Replies are not authenticated, so a working path only moves once a probe on the new route is acked.
type Search struct {
	candidates  []*candidate
	hasDueQuery bool
	nextNonce   uint32
	// preferred is the latest route that carried authenticated traffic, or that was selected since.
	preferred Route
	// confirmedClass is the class of the latest route that carried authenticated traffic.
	confirmedClass Class

	// IsIdle says that the camera has nothing to send.
	IsIdle   bool
	isSilent bool
	// changedAt is when isSilent last changed.
	changedAt media.Instant
	// isSearching lasts from the start of a silence, or from an upgrade, until the path has worked for settleTime.
	isSearching bool

	round int
	// roundAt is when the latest round, or else the search, started.
	roundAt media.Instant
	// unansweredRoundCount is the number of rounds that the search has started since the last reply over UDP.
	unansweredRoundCount int
	// A reply makes a selection due at selectAt, but not before the previous selection has had time to work.
	selectAt, heldUntil media.Instant

	// The classes below minClass rank last, until skipClassAt.
	minClass     Class
	skipClassAt  media.Instant
	classTimeout time.Duration

	upgradedAt, nextUpgradeAt media.Instant
	upgradeDelay              time.Duration
	throttling                throttling
}

// NewSearch returns the search of a path that is silent and has no candidates. firstNonce should be random.
func NewSearch(now media.Instant, firstNonce uint32) *Search {
	s := &Search{nextNonce: firstNonce, round: 1, selectAt: media.Never, upgradedAt: now.Add(-relapseTime), upgradeDelay: upgradeInterval}
	s.throttling.timeoutAt = media.Never
	s.SetSilent(now, true)
	return s
}

// SetSilent reports whether the path sends packets that nothing answers.
func (s *Search) SetSilent(now media.Instant, isSilent bool) {
	if isSilent == s.isSilent {
		return
	}
	s.isSilent, s.changedAt = isSilent, now
	if isSilent && !s.isSearching {
		s.isSearching, s.unansweredRoundCount, s.roundAt, s.heldUntil = true, 0, now, now
		s.minClass, s.classTimeout, s.skipClassAt = ClassUDP, minClassTimeout, now.Add(minClassTimeout)
	}
}

// IsSilent returns the value of the latest SetSilent.
func (s *Search) IsSilent() bool { return s.isSilent }

// ConfirmRoute reports that route carries the path's authenticated traffic.
func (s *Search) ConfirmRoute(now media.Instant, route *Route) {
	switch {
	case route.Class < s.confirmedClass:
		if s.upgradedAt = now; !s.isSearching {
			s.isSearching, s.changedAt = true, now
			s.minClass, s.skipClassAt = ClassUDP, now.Add(s.classTimeout)
		}
	case route.Class == s.confirmedClass:
	case now.Sub(s.upgradedAt) < relapseTime:
		s.upgradeDelay = min(2*s.upgradeDelay, maxUpgradeDelay)
	default:
		s.upgradeDelay = upgradeInterval
	}
	if route.Class != s.confirmedClass {
		s.nextUpgradeAt = now.Add(s.upgradeDelay)
	}
	s.preferred, s.confirmedClass = *route, route.Class
	for _, c := range s.candidates {
		c.selectedCount = 0
	}
}

// EndSearch takes the time at which the path sent its newest acknowledged packet. It reports, once, that the path has
// worked for settleTime. The connections that the path does not use can then close.
func (s *Search) EndSearch(provenUntil media.Instant) bool {
	if !s.isSearching || s.isSilent || provenUntil < s.changedAt.Add(settleTime) {
		return false
	}
	s.isSearching = false
	return true
}

func (s *Search) findRoundTime() media.Instant {
	nextInterval := max(s.roundAt.Sub(s.changedAt), minRoundInterval)
	switch {
	case s.isSilent && s.roundAt <= s.changedAt && s.IsIdle: // Its packets are so few that two losses look intermittent.
		return s.changedAt.Add(minRoundInterval)
	case s.isSilent && s.roundAt <= s.changedAt:
		return min(s.changedAt.Add(minRoundInterval), s.roundAt.Add(intermittentRoundInterval))
	case s.isSilent && s.IsIdle:
		return s.roundAt.Add(min(nextInterval, idleRoundInterval))
	case s.isSilent:
		return min(s.roundAt.Add(min(nextInterval, maxRoundInterval)), s.skipClassAt)
	case s.isSearching || s.confirmedClass == ClassUDP:
		return media.Never
	case s.IsIdle:
		return max(s.nextUpgradeAt, s.roundAt.Add(idleRoundInterval))
	default:
		return s.nextUpgradeAt
	}
}

// IsRoundDue reports whether to call SetRoutes with fresh routes, and then StartRound.
func (s *Search) IsRoundDue(now media.Instant) bool { return now >= s.findRoundTime() }

// StartRound makes the round's queries due.
func (s *Search) StartRound(now media.Instant) {
	if s.round, s.roundAt = s.round+1, now; !s.isSilent {
		s.nextUpgradeAt = now.Add(upgradeInterval)
		s.scheduleQueries(now, s.throttling.getLowestClass(now), s.confirmedClass, upgradeQueryCount)
		return
	}
	if s.unansweredRoundCount++; s.isUDPSilent(now) || s.isClusterUnfit() {
		s.minClass, s.skipClassAt = ClassUDP, now.Add(s.classTimeout)
	} else if now >= s.skipClassAt {
		s.skipClass(now)
	}
	s.scheduleQueries(now, ClassUDP, ClassTLS, maxUDPQueries)
	if s.needsTLS(now) {
		s.scheduleQueries(now, ClassTLS, ClassProxy, maxTLSQueries)
		s.scheduleQueries(now, ClassProxy, classCount, maxTLSQueries)
	}
}

// skipClass moves on from the preferred class to the next one that has a candidate, or back to the first.
func (s *Search) skipClass(now media.Instant) {
	if next, exists := s.findNextClass(max(s.preferred.Class, s.minClass)); exists {
		s.minClass = next
	} else {
		s.minClass, s.classTimeout = ClassUDP, min(2*s.classTimeout, maxClassTimeout)
	}
	s.skipClassAt = now.Add(s.classTimeout)
}

func (s *Search) isUDPSilent(now media.Instant) bool {
	return s.unansweredRoundCount > 1 && now.Sub(s.changedAt) >= fallbackDelay
}

// isClusterUnfit reports whether every node that answered the previous round could not serve the camera. That explains
// the silence, so a fleet does not open connections to a cluster that has lost its quorum.
func (s *Search) isClusterUnfit() bool {
	best := s.findBest(func(c *candidate) bool { return c.answeredRound >= s.round-1 }, func(c *candidate) rank { return rank{countTrue(c.isUnfit)} })
	return best != nil && best.isUnfit
}

func (s *Search) needsTLS(now media.Instant) bool {
	return s.isUDPSilent(now) || max(s.minClass, s.preferred.Class, s.throttling.getLowestClass(now)).IsTLS()
}

// Deadline returns when IsRoundDue or TakeSelection next has a result.
func (s *Search) Deadline() media.Instant {
	if s.isSearching && !s.isSilent {
		return media.Never
	}
	return min(s.findRoundTime(), s.selectAt)
}
