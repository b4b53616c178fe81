package route

import (
	"time"

	"example.com/fieldcam/internal/media"
)

const (
	// throttlingTimeout is how long a class may be throttled before the path tries the next.
	throttlingTimeout = 4 * time.Second
	// The wait before a path tries a throttled class again, or all classes again, doubles from this up to maxUpgradeDelay.
	minAvoidanceDelay = time.Minute
)

// throttling is the state of the move away from classes that a network passes only at a trickle, as a policer for UDP or for a mark does.
type throttling struct {
	// timeoutAt is media.Never while the path is not throttled.
	timeoutAt media.Instant
	// The classes below avoidedBelow are avoided until avoidedUntil. Once all have been throttled, none is until then.
	avoidedBelow Class
	avoidedUntil media.Instant
	isExhausted  bool
	delay        time.Duration
}

// getLowestClass returns the lowest class that is not avoided.
func (t *throttling) getLowestClass(now media.Instant) Class {
	if now >= t.avoidedUntil || t.isExhausted {
		return ClassUDP
	}
	return t.avoidedBelow
}

// SetThrottled reports whether the path works, but carries so little that the camera's video does not arrive.
func (s *Search) SetThrottled(now media.Instant, isThrottled bool) {
	t := &s.throttling
	if !isThrottled || t.isExhausted && now < t.avoidedUntil {
		t.timeoutAt = media.Never
		return
	}
	if t.timeoutAt = min(t.timeoutAt, now.Add(throttlingTimeout)); now < t.timeoutAt {
		return
	}
	next, exists := s.findNextClass(max(s.confirmedClass, t.getLowestClass(now)))
	if now >= t.avoidedUntil {
		t.delay = min(max(2*t.delay, minAvoidanceDelay), maxUpgradeDelay)
	}
	t.timeoutAt, t.avoidedBelow, t.avoidedUntil, t.isExhausted = media.Never, next, now.Add(t.delay), !exists
	if exists {
		s.scheduleQueries(now, next, next+1, maxTLSQueries)
	}
}
