package bond

import (
	"time"

	"example.com/fieldcam/internal/media"
)

const (
	// maxCatchUpDuration is how long after the start of a session a live backlog is put down to the failover.
	maxCatchUpDuration = time.Second
)

// isCatchingUp reports whether a watched camera is still sending the live backlog of a failover. Its
// picture is old already, and the repair of one lost packet would add two round trips and a queue.
func (s *Sender) isCatchingUp(now media.Instant) bool {
	return now < s.catchUpUntil && s.feedback.isWatched && s.live.frames.len() > 0 &&
		now.Sub(s.live.frames.items()[0].CapturedAt) > minSkipAge
}

func (s *Sender) selectQueueTarget(now media.Instant) time.Duration {
	if s.isCatchingUp(now) {
		return s.tuning.CatchUpQueueTarget
	}
	return s.tuning.QueueTarget
}

// needsUrgentParity reports whether parity should be sent ahead of live data.
func (s *Sender) needsUrgentParity(now media.Instant) bool {
	return s.isCatchingUp(now) && s.sumGoodput() > s.tuning.CatchUpParityHeadroom*s.live.stream.deltaRate()
}
