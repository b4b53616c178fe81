package replication

import (
	"maps"
	"slices"

	"example.com/fieldcam/internal/cluster/mesh"
	"example.com/fieldcam/internal/media"
)

// Replicator is one process's side of a set of cameras of which it is a member.
type Replicator struct {
	config  Config
	effects *Effects

	streams media.CameraMap[stream]
	// sweptStreams holds the streams that may have a timeout. A stream enters with any input, and leaves once it is idle.
	sweptStreams []*stream
	departures   []departure
	// slowMembers holds, for each member that was overdue for any camera, the end of its slowDuration.
	slowMembers map[mesh.Member]media.Instant
	memory      memoryBudget
	statistics  Statistics
	// acceptedFrames is scratch space.
	acceptedFrames []liveFrame

	nextSweepAt, nextSettleAt media.Instant
}

// New returns a Replicator with no cameras, which appends to effects.
func New(config Config, effects *Effects) *Replicator {
	return &Replicator{
		config:      config,
		effects:     effects,
		slowMembers: map[mesh.Member]media.Instant{},
		memory:      memoryBudget{limitBytes: config.MemoryLimitBytes},
	}
}

// Statistics returns the current counters.
func (r *Replicator) Statistics() Statistics {
	r.statistics.MemoryBytes = r.memory.getUsedBytes()
	return r.statistics
}

// HandleMessage processes the body of a Message. It takes the ownership of data.
func (r *Replicator) HandleMessage(now media.Instant, from mesh.Member, data []byte) {
	m, err := parseMessage(data)
	s := r.streams.Get(m.camera)
	if s != nil {
		r.startSweeping(s)
	}
	switch {
	case err != nil:
		r.statistics.MalformedMessages++
	case s == nil || s.record.Epoch != m.epoch:
		r.handleOtherEpoch(now, s, from, &m)
	default:
		if m.kind == typeLive || m.kind == typeBackfill || m.kind == typeHistory {
			m.buffer = media.NewBuffer(data)
			m.frame.SetBuffer(m.buffer)
			r.effects.expired = append(r.effects.expired, m.frame)
		}
		r.dispatchMessage(now, s, from, &m)
	}
}

// dispatchMessage takes a message of the running epoch.
func (r *Replicator) dispatchMessage(now media.Instant, s *stream, from mesh.Member, m *message) {
	switch f := s.findFollower(from); {
	case m.kind == typeReady:
		r.handleReady(now, s, from, m)
	case m.kind == typeHistory && s.isServing && (f != nil || from == s.departedReporter):
		r.publishFetched(now, s, from, m)
	case f != nil:
		r.handleFollowerMessage(now, s, f, m)
	case !s.isOwner && from == s.record.Owner:
		r.handleOwnerMessage(now, s, m)
	default:
		r.statistics.StaleMessages++
	}
}

// Tick runs the timeouts.
func (r *Replicator) Tick(now media.Instant) {
	if now < r.nextSweepAt {
		return
	}
	r.nextSweepAt = now.Add(sweepInterval)
	maps.DeleteFunc(r.slowMembers, func(_ mesh.Member, slowUntil media.Instant) bool { return now >= slowUntil })
	r.expireDepartures(now)
	isSettleDue := now >= r.nextSettleAt
	if isSettleDue {
		r.nextSettleAt = now.Add(settleInterval)
	}
	r.sweptStreams = slices.DeleteFunc(r.sweptStreams, func(s *stream) bool {
		s.isSwept = !s.isRemoved && (!isSettleDue || s.hasTimeouts())
		return !s.isSwept
	})
	for _, s := range r.sweptStreams {
		if s.IsActive && now.Sub(s.lastFrameAt) > idleTimeout {
			setStatusField(r, s, &s.IsActive, s.lastBackfillAt != 0 && now.Sub(s.lastBackfillAt) <= idleTimeout)
			r.releaseHistory(s)
		}
		if isSettleDue {
			s.reported[0], s.reported[1] = s.reported[1][:0], s.reported[0]
		}
		switch {
		case s.isOwner:
			r.sweepOwnedStream(now, s, isSettleDue)
		case s.isReadyDue() && now.Sub(s.readySentAt) >= probeTimeout:
			r.sendReady(now, s)
		}
	}
}

func (r *Replicator) startSweeping(s *stream) {
	if !s.isSwept {
		s.isSwept, s.reportedAt, r.sweptStreams = true, r.nextSweepAt, append(r.sweptStreams, s)
	}
}

// hasTimeouts reports whether a sweep could change the stream.
func (s *stream) hasTimeouts() bool {
	if s.IsActive || len(s.reported[0])+len(s.reported[1]) > 0 {
		return true
	}
	if !s.isOwner {
		return s.isReadyDue()
	}
	return slices.ContainsFunc(s.followers, func(f follower) bool { return f.isAnswerDue() }) ||
		len(s.pending)+len(s.backfill)+len(s.ledger.unacknowledged)+s.backfillPauseSweeps > 0
}

func (r *Replicator) sweepOwnedStream(now media.Instant, s *stream, isSettleDue bool) {
	if r.advanceRecovery(now, s); s.recoveryDeadline != media.Never {
		r.probeOverdueFollowers(now, s)
	}
	if !s.isServing {
		return
	}
	s.backfillPauseSweeps = max(s.backfillPauseSweeps-1, 0)
	r.updateStoringFollower(now, s)
	r.sendPending(now, s)
	r.sendBackfill(now, s, s.backfill)
	r.repeatSecondCopies(now, s)
	r.probeForReports(now, s)
	if isSettleDue {
		r.dropExpired(s)
	}
}
