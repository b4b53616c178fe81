package replication

import (
	"time"

	"example.com/fieldcam/internal/cluster/mesh"
	"example.com/fieldcam/internal/media"
)

// acceptanceAllowance is added to one and a half times a follower's usual delay, to give the time after which its acceptance is late.
const acceptanceAllowance = 20 * time.Millisecond

// follower is the owner's state for the replica or the standby in one epoch.
type follower struct {
	member mesh.Member
	// sentCount and acceptedCount count the epoch's live frames. They include those that the follower skips.
	sentCount, acceptedCount uint64
	// progressAt starts the wait for an acceptance, or for the answer to a probe.
	progressAt media.Instant
	// acceptanceDelay is a moving average of the time from the submission of a watched frame to its release by this follower.
	acceptanceDelay time.Duration
	// slowUntil follows the last overdue answer by slowDuration.
	slowUntil media.Instant
	// attempt rises with each resume, so that the answers to repeated probes cause one retransmission.
	attempt                    uint32
	isSynchronized, hasReaders bool
	// isProbed is set from a probe until the next answer.
	isProbed bool
}

func (f *follower) isAnswerDue() bool {
	return !f.isSynchronized || f.isProbed || f.sentCount > f.acceptedCount
}

func (f *follower) isLate(now media.Instant) bool {
	return f.isAnswerDue() && now.Sub(f.progressAt) > f.acceptanceDelay*3/2+acceptanceAllowance
}

// isRecipient reports whether f gets new live frames. Either follower's acceptance releases a watched frame. The one that does not
// store gets it if its viewers need it anyway, or if the other is late or congested.
func (r *Replicator) isRecipient(now media.Instant, s *stream, f *follower) bool {
	storing := s.storingFollower
	return f == storing || s.isWatched() && (f.hasReaders || storing.isLate(now) || r.isCongested(storing, mesh.KindUrgentReplication))
}

// countSentPending returns the number of frames at the start of s.pending that f has been sent.
func (s *stream) countSentPending(f *follower) int {
	return int(max(f.sentCount, s.acceptedCount) - s.acceptedCount)
}

// sendPending sends the stream's unsent live frames, if they are due, to each recipient whose lane is not congested.
func (r *Replicator) sendPending(now media.Instant, s *stream) {
	if !s.isServing || len(s.pending) == 0 || now < s.fetchDeadline || !r.isExtentDue(now, s) {
		return
	}
	for index := range s.followers {
		f := &s.followers[index]
		if f.isSynchronized && s.countSentPending(f) < len(s.pending) && r.isRecipient(now, s, f) && !r.isCongested(f, s.selectLiveKind()) {
			r.sendUnsent(now, s, f)
		}
	}
}

func (r *Replicator) sendUnsent(now media.Instant, s *stream, f *follower) {
	if !f.isAnswerDue() {
		f.progressAt = now
	}
	for sentCount := s.countSentPending(f); sentCount < len(s.pending); {
		extent := selectExtent(s.pending[sentCount:])
		m := message{kind: typeLive, liveCount: s.acceptedCount + uint64(sentCount)}
		if sentCount == 0 {
			m.flags |= flagFollowsReleased
		}
		if f == s.storingFollower {
			m.flags |= flagStore
			for index := range extent {
				extent[index].storingNode = f.member.Node
			}
		}
		r.sendMessage(s, f.member, &m, extent...)
		sentCount += len(extent)
	}
	f.sentCount = s.acceptedCount + uint64(len(s.pending))
}

// sendProbe asks f what it has accepted. The probe follows the frames on their lane, so a slow
// follower is told apart from lost frames and causes no retransmission.
func (r *Replicator) sendProbe(now media.Instant, s *stream, f *follower) {
	f.progressAt, f.isProbed = now, true
	probe := message{kind: typeProbe, attempt: f.attempt, liveCount: f.sentCount, demand: s.Demand}
	if s.isServing {
		probe.position = s.position
	}
	r.sendMessage(s, f.member, &probe)
}

// probeOverdueFollowers also reaches a follower that has missed the start of the epoch.
func (r *Replicator) probeOverdueFollowers(now media.Instant, s *stream) {
	for index := range s.followers {
		if f := &s.followers[index]; f.isAnswerDue() && now.Sub(f.progressAt) >= probeTimeout {
			if s.isServing {
				r.markSlow(now, f)
			}
			r.sendProbe(now, s, f)
		}
	}
}

func (r *Replicator) handleAcceptance(now media.Instant, s *stream, f *follower, acceptedCount uint64) {
	acceptedCount = min(acceptedCount, s.acceptedCount+uint64(len(s.pending)))
	if f.isProbed = false; acceptedCount > f.acceptedCount {
		f.acceptedCount, f.progressAt = acceptedCount, now
		if acceptedCount > s.acceptedCount && s.isWatched() {
			delay := min(now.Sub(s.pending[acceptedCount-s.acceptedCount-1].receivedAt), probeTimeout)
			f.acceptanceDelay += (delay - f.acceptanceDelay) / 8
		}
		r.releaseAccepted(now, s, acceptedCount)
	}
}

// resumeTransfer sends f every pending frame after its first acceptedCount.
func (r *Replicator) resumeTransfer(now media.Instant, s *stream, f *follower, acceptedCount uint64) {
	if f.isSynchronized && acceptedCount < f.sentCount {
		r.statistics.Retransmissions++
	}
	r.handleAcceptance(now, s, f, acceptedCount)
	f.attempt++
	f.isSynchronized = true
	setStatusField(r, s, &s.IsSynchronized, true)
	r.resendPending(now, s, f)
	r.sendBackfill(now, s, s.backfill)
}

// resendPending makes every frame that f has not accepted due, unless it is released. A follower ignores second copies.
func (r *Replicator) resendPending(now media.Instant, s *stream, f *follower) {
	if f.sentCount = f.acceptedCount; r.isRecipient(now, s, f) {
		s.extentDeadline = now
		r.sendPending(now, s)
	}
}
