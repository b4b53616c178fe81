package route

import (
	"time"

	"example.com/fieldcam/internal/media"
)

// journal/route-search.md has the reasons for these values.
const (
	// A silent path starts a round of queries after minRoundInterval, twice, and then backs off.
	minRoundInterval = 500 * time.Millisecond
	maxRoundInterval = 4 * time.Second
	// A round has at most this many queries over UDP, and this many connections of each TLS class.
	maxUDPQueries = 32
	maxTLSQueries = 3
	// selectionDelay lets the other replies of a round arrive after the first.
	selectionDelay = 50 * time.Millisecond
	// replyLifetime is how long a reply is a reason to move the path.
	replyLifetime = time.Second

	// fallbackDelay is the silence, without a reply over UDP, after which TLS is tried. A firewall that passes the first
	// packets of each flow interrupts the silence, so fallbackRoundCount rounds without a reply have the same effect.
	fallbackDelay      = time.Second
	fallbackRoundCount = 4
	// settleTime is how long a path must work for its search to end.
	settleTime = time.Second

	// A class that answers queries and carries nothing else is skipped after a timeout, which doubles with each pass
	// through the classes. It is long, because the usual cause is the cluster and not the network.
	minClassTimeout = 5 * time.Second
	maxClassTimeout = time.Minute

	// A path that works in a higher class sends upgradeQueryCount queries in the lower ones at a doubling interval.
	minUpgradeInterval = time.Second
	maxUpgradeInterval = 8 * time.Second
	upgradeQueryCount  = 4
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

	isSilent bool
	// changedAt is when isSilent last changed.
	changedAt media.Instant
	// isSearching lasts from the start of a silence until the path has worked for settleTime.
	isSearching bool

	round         int
	nextRoundAt   media.Instant
	roundInterval time.Duration
	// unansweredRoundCount is the number of rounds that the search has started since the last reply over UDP.
	unansweredRoundCount int
	selectAt             media.Instant

	// The classes below minClass rank last, until skipClassAt.
	minClass     Class
	skipClassAt  media.Instant
	classTimeout time.Duration

	upgradedAt   media.Instant
	upgradeDelay time.Duration
}

// NewSearch returns the search of a path that is silent and has no candidates. firstNonce should be random.
func NewSearch(now media.Instant, firstNonce uint32) *Search {
	s := &Search{nextNonce: firstNonce, round: 1, selectAt: media.Never, upgradedAt: now.Add(-relapseTime), upgradeDelay: minUpgradeInterval}
	s.SetSilent(now, true)
	return s
}

// SetSilent reports whether the path sends packets that nothing answers.
func (s *Search) SetSilent(now media.Instant, isSilent bool) {
	if isSilent == s.isSilent {
		return
	}
	s.isSilent, s.changedAt = isSilent, now
	s.minClass, s.classTimeout, s.skipClassAt = ClassUDP, minClassTimeout, now.Add(minClassTimeout)
	if isSilent && !s.isSearching {
		s.isSearching, s.unansweredRoundCount = true, 0
		s.nextRoundAt, s.roundInterval = now.Add(minRoundInterval), minRoundInterval
	}
}

// IsSilent returns the value of the latest SetSilent.
func (s *Search) IsSilent() bool { return s.isSilent }

// ConfirmRoute reports that route carries the path's authenticated traffic.
func (s *Search) ConfirmRoute(now media.Instant, route *Route) {
	switch {
	case route.Class < s.confirmedClass:
		s.upgradedAt = now
	case route.Class == s.confirmedClass:
	case now.Sub(s.upgradedAt) < relapseTime:
		s.upgradeDelay = min(2*s.upgradeDelay, maxUpgradeDelay)
	default:
		s.upgradeDelay = minUpgradeInterval
	}
	s.preferred, s.confirmedClass = *route, route.Class
	for _, c := range s.candidates {
		c.selectedCount = 0
	}
}

// EndSearch reports, once, that the path has worked for settleTime. The connections that it does not use can then close.
func (s *Search) EndSearch(now media.Instant) bool {
	if !s.isSearching || s.isSilent || now.Sub(s.changedAt) < settleTime {
		return false
	}
	s.isSearching, s.nextRoundAt, s.roundInterval = false, now.Add(s.upgradeDelay), minUpgradeInterval
	return true
}

func (s *Search) isSeekingUpgrade() bool { return !s.isSearching && s.confirmedClass > ClassUDP }

// IsRoundDue reports whether to call SetRoutes with fresh routes, and then StartRound.
func (s *Search) IsRoundDue(now media.Instant) bool {
	return now >= s.nextRoundAt && (s.isSilent || s.isSeekingUpgrade())
}

// StartRound makes the round's queries due.
func (s *Search) StartRound(now media.Instant) {
	s.round++
	s.nextRoundAt = now.Add(s.roundInterval)
	if !s.isSilent {
		s.roundInterval = min(2*s.roundInterval, maxUpgradeInterval)
		s.scheduleQueries(ClassUDP, s.confirmedClass, upgradeQueryCount)
		return
	}
	s.roundInterval = min(2*s.roundInterval, maxRoundInterval)
	if s.unansweredRoundCount > 1 {
		s.minClass, s.skipClassAt = ClassUDP, now.Add(s.classTimeout)
	} else if now >= s.skipClassAt {
		s.skipClass(now)
	}
	s.scheduleQueries(ClassUDP, ClassTLS, maxUDPQueries)
	if s.unansweredRoundCount++; s.needsTLS(now) {
		s.scheduleQueries(ClassTLS, ClassProxy, maxTLSQueries)
		s.scheduleQueries(ClassProxy, classCount, maxTLSQueries)
	}
}

// skipClass moves on from the preferred class to the next one that has a candidate, or back to the first.
func (s *Search) skipClass(now media.Instant) {
	isHigher := func(c *candidate) bool { return c.route.Class > max(s.preferred.Class, s.minClass) }
	if next := s.findBest(isHigher, func(c *candidate) rank { return rank{int(c.route.Class)} }); next != nil {
		s.minClass = next.route.Class
	} else {
		s.minClass, s.classTimeout = ClassUDP, min(2*s.classTimeout, maxClassTimeout)
	}
	s.skipClassAt = now.Add(s.classTimeout)
}

func (s *Search) needsTLS(now media.Instant) bool {
	isUDPSilent := s.unansweredRoundCount > 1 && now.Sub(s.changedAt) >= fallbackDelay || s.unansweredRoundCount > fallbackRoundCount
	return isUDPSilent || s.minClass.IsTLS() || s.preferred.Class.IsTLS()
}

// HandleReply takes the reply to a query. It returns the query's route if no node had answered on that before.
func (s *Search) HandleReply(now media.Instant, nonce uint32) *Route {
	for _, c := range s.candidates {
		if c.nonce == nonce && c.queriedRound > 0 {
			isFirst := c.answeredRound == 0
			s.recordAnswer(now, c)
			if s.selectAt = min(s.selectAt, now.Add(selectionDelay)); isFirst {
				return c.route
			}
		}
	}
	return nil
}

// NoteAnswer reports that a handshake packet has arrived on route.
func (s *Search) NoteAnswer(now media.Instant, route *Route) {
	if c := findCandidate(s.candidates, route); c != nil {
		s.recordAnswer(now, c)
	}
}

func (s *Search) recordAnswer(now media.Instant, c *candidate) {
	if c.answeredRound, c.answeredAt = s.round, now; !c.route.Class.IsTLS() {
		s.unansweredRoundCount = 0
	}
}

// TakeSelection returns the route to which the path should move, or nil. isInUse reports whether the path already sends on a route.
func (s *Search) TakeSelection(now media.Instant, isInUse func(*Route) bool) *Route {
	if now < s.selectAt || !s.isSilent && s.isSearching {
		return nil
	}
	s.selectAt = media.Never
	best := s.findBest(func(c *candidate) bool { return s.isSelectable(now, c) }, func(c *candidate) rank {
		return rank{countTrue(c.route.Class < s.minClass), int(c.route.Class), countTrue(!isInUse(c.route)), c.selectedCount}
	})
	if best == nil {
		return nil
	}
	if s.isSilent {
		s.preferred = *best.route
	}
	if isInUse(best.route) {
		return nil
	}
	return best.markSelected()
}

func (s *Search) isSelectable(now media.Instant, c *candidate) bool {
	switch class := c.route.Class; {
	case c.answeredRound == 0 || now.Sub(c.answeredAt) > replyLifetime:
		return false
	case !s.isSilent:
		return class < s.confirmedClass
	default:
		return !class.IsTLS() || s.needsTLS(now)
	}
}

// Deadline returns when EndSearch, IsRoundDue or TakeSelection next has a result.
func (s *Search) Deadline() media.Instant {
	switch {
	case s.isSearching && !s.isSilent:
		return s.changedAt.Add(settleTime)
	case s.isSilent || s.isSeekingUpgrade():
		return min(s.nextRoundAt, s.selectAt)
	default:
		return s.selectAt
	}
}
