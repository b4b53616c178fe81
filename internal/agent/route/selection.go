package route

import "example.com/fieldcam/internal/media"

// HandleReply takes the reply to a query. It returns the query's route if no node had answered on that before.
func (s *Search) HandleReply(now media.Instant, nonce uint32, canServe bool) *Route {
	for _, c := range s.candidates {
		if c.nonce == nonce && c.queriedRound > 0 {
			isFirst := c.answeredRound == 0
			if c.isUnfit = !canServe; c.isPending {
				c.isPending, c.replyDelay = false, now.Sub(c.pendingSince)
			}
			s.recordAnswer(now, c)
			if s.selectAt = min(s.selectAt, max(now.Add(selectionDelay), s.heldUntil)); isFirst {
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

// TakeSelection returns the route to which the path should move, or nil, and until when to try only that.
// isInUse reports whether the path already sends on a route.
func (s *Search) TakeSelection(now media.Instant, isInUse func(*Route) bool) (_ *Route, heldUntil media.Instant) {
	lowestClass := s.throttling.getLowestClass(now)
	if now < s.selectAt || !s.isSilent && s.isSearching && s.confirmedClass >= lowestClass {
		return nil, 0
	}
	s.selectAt = media.Never
	best := s.findBest(func(c *candidate) bool { return s.isSelectable(now, c) }, func(c *candidate) rank {
		return rank{countTrue(c.route.Class < max(s.minClass, lowestClass)), int(c.route.Class), countTrue(c.isUnfit), countTrue(!isInUse(c.route)), c.selectedCount}
	})
	if best == nil {
		return nil, 0
	}
	if s.isSilent {
		s.preferred = *best.route
	}
	if isInUse(best.route) {
		return nil, 0
	}
	s.heldUntil = now.Add(best.replyDelay * 3 / 2)
	s.skipClassAt = max(s.skipClassAt, s.heldUntil.Add(settleTime))
	return best.markSelected(), s.heldUntil
}

func (s *Search) isSelectable(now media.Instant, c *candidate) bool {
	switch class := c.route.Class; {
	case c.answeredRound == 0 || now.Sub(c.answeredAt) > replyLifetime+c.replyDelay:
		return false
	case !s.isSilent:
		lowestClass := s.throttling.getLowestClass(now)
		return class >= lowestClass && (class < s.confirmedClass || s.confirmedClass < lowestClass)
	default:
		return !class.IsTLS() || s.needsTLS(now)
	}
}
