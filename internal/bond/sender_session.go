package bond

import (
	"time"

	"example.com/fieldcam/internal/bond/codec"
	"example.com/fieldcam/internal/media"
)

const (
	// clockDriftDivisor bounds the drift between the two monotonic clocks to 500 ppm, which is the
	// largest frequency correction that Linux applies.
	clockDriftDivisor = 2000
)

// Session is the result of a handshake.
type Session struct {
	// ResumeAfter is the newest live frame of each series that the cluster has.
	ResumeAfter media.SeriesSequences
	// Held are frames that the owner has and will acknowledge without a resend.
	Held media.SequenceSet
	// Unacknowledged are all frames in the spool with no durable ack.
	Unacknowledged media.SequenceSet
	// Stamp, if not nil, sets Sequence and CaptureTime of each frame that the sender has kept from
	// before the handshake. index is LiveFrame.Index.
	Stamp func(index uint64, frame *media.Frame)
}

// StartSession replaces the current session, if any. now is when the Welcome arrived, or later.
// Packet numbers restart at zero. Each series resumes after ResumeAfter if the sender still has that
// frame's successor, and else at a keyframe.
func (s *Sender) StartSession(now media.Instant, session Session) {
	s.hasSession, s.sessionStartedAt = true, now
	s.clock = sessionClock{origin: now, updatedAt: now, reportedUntil: now}
	s.feedback = codec.AckHeader{Demand: s.feedback.Demand, IsWatched: true, LiveCredit: codec.MaxCredit}
	s.appliedOutcomeCount, s.ackOverdueAt = 0, media.Never
	s.parity = parityEncoder{}
	for _, p := range s.pathsByID {
		if p != nil {
			p.mtu.StartSession(now)
			p.startSession(now)
		}
	}
	for series := range s.live {
		s.live[series].startSession(&session)
	}
	s.backfill.startSession(now, &session, &s.live)
	s.applyDeadlinePolicy(now)
	s.deadline = now
}

// EndSession stops sending until the next StartSession.
func (s *Sender) EndSession() { s.hasSession, s.deadline = false, media.Never }

// sessionClock maps the receiver's session time to the sender's clock.
//
// The mapped time of an event is never earlier than its true time, and later by about the lowest
// downlink delay. It is thus the earliest time at which the sender could hear of the event.
type sessionClock struct {
	// origin is an upper bound on when session time was zero.
	origin    media.Instant
	updatedAt media.Instant
	// reportedUntil is the mapped time of the newest ack.
	reportedUntil media.Instant
	// ackLag is the mean time by which acks arrive after their mapped time.
	ackLag time.Duration
	// The latest period in which no ack came for over ackLossAllowance is from silentFrom to silentUntil.
	silentFrom, silentUntil media.Instant
}

func (c *sessionClock) observeAck(now media.Instant, sentAt time.Duration) {
	if now.Sub(c.updatedAt) > ackLossAllowance {
		c.silentFrom, c.silentUntil = c.updatedAt, now
	}
	c.origin = min(c.origin.Add(now.Sub(c.updatedAt)/clockDriftDivisor), now.Add(-sentAt))
	c.updatedAt = now
	c.reportedUntil = max(c.reportedUntil, c.origin.Add(sentAt))
	c.ackLag += (now.Sub(c.reportedUntil) - c.ackLag) / 4
}

// wasSilentAt reports whether no ack had come for ackLossAllowance at instant, which is in the latest such period or after it.
func (c *sessionClock) wasSilentAt(instant media.Instant) bool {
	return instant.Sub(c.silentFrom) > ackLossAllowance && instant <= c.silentUntil
}

// toEarliestSessionTime returns a lower bound on the session time at instant.
func (c *sessionClock) toEarliestSessionTime(instant media.Instant) time.Duration {
	return instant.Sub(c.origin) - instant.Sub(c.updatedAt).Abs()/clockDriftDivisor
}
