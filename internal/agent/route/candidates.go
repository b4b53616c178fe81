package route

import (
	"cmp"
	"slices"
	"time"

	"example.com/fieldcam/internal/media"
)

// candidate is a route with the results of its queries.
type candidate struct {
	route *Route
	// nonce is in its queries and their replies.
	nonce uint32
	isDue bool
	// queriedRound and answeredRound are the rounds of its latest query and reply, or zero.
	queriedRound, answeredRound int
	answeredAt                  media.Instant
	// isPending says that no reply has come since the query at pendingSince. replyDelay is how long the latest reply took.
	isPending    bool
	pendingSince media.Instant
	replyDelay   time.Duration
	// isUnfit says that the node could not serve the camera at its latest reply.
	isUnfit bool
	// selectedCount is how many ports have got it since the path last confirmed a route.
	selectedCount int
}

// SetRoutes replaces the candidates, and keeps what is known of those that stay. Each new UDP route gets one query, so
// that a failover finds the working route to its node known. The order of routes is the order of preference.
func (s *Search) SetRoutes(routes []Route) {
	previous, dueCount := s.candidates, 0
	s.candidates = make([]*candidate, len(routes))
	for index, route := range routes {
		if s.candidates[index] = findCandidate(previous, &route); s.candidates[index] == nil {
			s.nextNonce++
			added := &candidate{route: &route, nonce: s.nextNonce}
			if added.isDue = !route.Class.IsTLS() && dueCount < maxUDPQueries; added.isDue {
				dueCount++
			}
			s.candidates[index] = added
		}
	}
	s.hasDueQuery = true
}

func findCandidate(candidates []*candidate, route *Route) *candidate {
	for _, c := range candidates {
		if *c.route == *route {
			return c
		}
	}
	return nil
}

// scheduleQueries makes up to count of the candidates in the classes [first, end) due: those that are still connecting,
// and then those that have waited longest.
func (s *Search) scheduleQueries(now media.Instant, first, end Class, count int) {
	eligible := slices.DeleteFunc(slices.Clone(s.candidates), func(c *candidate) bool { return c.route.Class < first || c.route.Class >= end })
	slices.SortStableFunc(eligible, func(a, b *candidate) int {
		return cmp.Or(countTrue(b.isConnecting(now))-countTrue(a.isConnecting(now)), cmp.Compare(a.queriedRound, b.queriedRound))
	})
	for _, c := range eligible[:min(count, len(eligible))] {
		c.isDue, s.hasDueQuery = true, true
	}
}

func (c *candidate) isConnecting(now media.Instant) bool {
	return c.route.Class.IsTLS() && c.isPending && now.Sub(c.pendingSince) < connectionTimeout
}

// TakeQuery returns a route on which to send a query with nonce now, or nil.
func (s *Search) TakeQuery(now media.Instant) (route *Route, nonce uint32) {
	if s.hasDueQuery {
		for _, c := range s.candidates {
			if c.isDue {
				if c.isDue, c.queriedRound = false, s.round; !c.isConnecting(now) {
					c.isPending, c.pendingSince = true, now
				}
				return c.route, c.nonce
			}
		}
	}
	s.hasDueQuery = false
	return nil, 0
}

// SelectRoute returns the route for a new source port that is to reach node, or nil if none is known. It has the class
// of the latest route that worked or was selected, so that a failover needs no search.
func (s *Search) SelectRoute(node string) *Route {
	return s.findBest(func(c *candidate) bool { return c.route.Node == node }, func(c *candidate) rank {
		return rank{
			countTrue(c.route.Class != s.preferred.Class), int(c.route.Class), -c.answeredRound, c.selectedCount,
			countTrue(c.route.Target.Addr().Is6() != s.preferred.Target.Addr().Is6()),
		}
	}).markSelected()
}

// rank is a list of criteria, the most important first. Lower values are better.
type rank [5]int

// findBest returns the first of the eligible candidates with the lowest rank, or nil.
func (s *Search) findBest(isEligible func(*candidate) bool, computeRank func(*candidate) rank) (best *candidate) {
	var bestRank rank
	for _, c := range s.candidates {
		if !isEligible(c) {
			continue
		}
		if next := computeRank(c); best == nil || slices.Compare(next[:], bestRank[:]) < 0 {
			best, bestRank = c, next
		}
	}
	return best
}

// markSelected returns the route of c, which may be nil.
func (c *candidate) markSelected() *Route {
	if c == nil {
		return nil
	}
	c.selectedCount++
	return c.route
}

func countTrue(condition bool) int {
	if condition {
		return 1
	}
	return 0
}

// findNextClass returns the lowest class above previous that has a candidate.
func (s *Search) findNextClass(previous Class) (next Class, exists bool) {
	best := s.findBest(func(c *candidate) bool { return c.route.Class > previous }, func(c *candidate) rank { return rank{int(c.route.Class)} })
	if best == nil {
		return ClassUDP, false
	}
	return best.route.Class, true
}
