package replication

import (
	"slices"

	"example.com/fieldcam/internal/cluster/mesh"
	"example.com/fieldcam/internal/media"
)

// followerState is the part of a stream that only the replica and the standby use.
type followerState struct {
	// histories are empty on the owner, whose fan-out has the frames.
	histories [media.SeriesCount]history
	// reported holds the frames that this follower has synced in this settleInterval and the last.
	reported    [2]media.SequenceSet
	readySentAt media.Instant
	hasReaders  bool
}

// sendReady reports this follower's position, which is final for the earlier epochs, to the owner.
func (r *Replicator) sendReady(now media.Instant, s *stream) {
	s.readySentAt = now
	r.sendMessage(s, s.record.Owner, &message{kind: typeReady, position: s.position})
}

// isReadyDue reports whether this follower has promised an epoch whose owner may not know of that.
func (s *stream) isReadyDue() bool { return !s.IsSynchronized && s.record.EpochIndex > 0 }

func (r *Replicator) handleOwnerMessage(now media.Instant, s *stream, m *message) {
	switch m.kind {
	case typeLive:
		r.acceptLive(now, s, m)
	case typeBackfill:
		r.noteBackfill(now, s)
		r.sendMessage(s, s.record.Owner, &message{kind: typeBackfillAccepted, sequences: m.frame.Sequence.ToRange()})
		r.effects.Appends = append(r.effects.Appends, Append{s.record.Epoch, m.frame})
	case typeProbe:
		r.answerProbe(now, s, m)
	case typeFetch:
		r.answerFetch(s, &m.position.lastAccepted)
	default:
		r.statistics.MalformedMessages++
	}
}

// acceptLive accepts live frames only in the order sent, and skips only those that the other follower has accepted, so that one count
// acknowledges all of them. It does not depend on the store, so live video goes on with a full disk.
func (r *Replicator) acceptLive(now media.Instant, s *stream, m *message) {
	if m.flags&flagFollowsReleased != 0 {
		s.acceptedCount = max(s.acceptedCount, m.liveCount)
	}
	accepted := r.acceptedFrames[:0]
	for count, entries := m.liveCount, m.entries; len(entries) > 0 && count <= s.acceptedCount; count++ {
		delivery, demand, rest, isValid := r.receiveEntry(now, s.record.Owner, m.buffer, entries)
		if !isValid {
			break
		}
		if entries = rest; count < s.acceptedCount {
			continue
		}
		s.countAccepted(&delivery.Frame)
		setStatusField(r, s, &s.Demand, demand)
		accepted = append(accepted, liveFrame{Delivery: delivery, receivedAt: now})
		if m.flags&flagStore != 0 {
			r.effects.Appends = append(r.effects.Appends, Append{s.record.Epoch, delivery.Frame})
		}
		if s.isWatched() {
			r.observeAge(s, now.Sub(delivery.EarliestCapture))
			r.effects.Publications = append(r.effects.Publications, Publication{PublicationAccepted, s.record.Epoch, delivery})
		}
	}
	if len(accepted) > 0 {
		r.retainExtent(s, accepted, len(m.entries))
		clear(accepted)
		r.acceptedFrames = accepted
		s.lastFrameAt, s.departedReporter, s.acceptedEpoch = now, mesh.Member{}, s.record.Epoch
		setStatusField(r, s, &s.IsActive, true)
		r.sendAcceptance(s)
	}
}

// answerProbe repeats every answer that the owner may have missed.
func (r *Replicator) answerProbe(now media.Instant, s *stream, probe *message) {
	if probe.position.coverage != coverageComplete { // The owner is still recovering.
		r.sendReady(now, s)
		return
	}
	s.mergePosition(&probe.position)
	s.coverage = coverageComplete
	setStatusField(r, s, &s.IsSynchronized, true)
	setStatusField(r, s, &s.Demand, probe.demand)
	for _, synced := range slices.Concat(s.reported[:]...) {
		r.sendMessage(s, s.record.Owner, &message{kind: typeDurable, sequences: synced})
	}
	hasAll := probe.liveCount != 0 && probe.liveCount <= s.acceptedCount
	if !hasAll {
		r.sendMessage(s, s.record.Owner, &message{kind: typeResume, attempt: probe.attempt, liveCount: s.acceptedCount})
	}
	if hasAll || s.hasReaders {
		r.sendAcceptance(s)
	}
}

func (r *Replicator) sendAcceptance(s *stream) {
	m := message{kind: typeLiveAccepted, liveCount: s.acceptedCount}
	if s.hasReaders {
		m.flags = flagHasReaders
	}
	r.sendMessage(s, s.record.Owner, &m)
}

// SetHasReaders records whether this process's fan-out has readers of camera. A follower with readers gets every watched frame.
func (r *Replicator) SetHasReaders(camera media.CameraID, hasReaders bool) {
	if s := r.streams.Get(camera); s != nil && s.hasReaders != hasReaders {
		if s.hasReaders = hasReaders; !s.isOwner && s.IsSynchronized {
			r.sendAcceptance(s)
		}
	}
}
