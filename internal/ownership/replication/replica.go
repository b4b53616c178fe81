package replication

import (
	"time"

	"example.com/fieldcam/internal/media"
)

// unknownAge is the age given to a frame when the owner's clock cannot be mapped, which marks the
// frame as degraded.
const unknownAge = time.Hour

func (r *Replicator) handleOwnerMessage(now media.Instant, s *stream, m *message) {
	switch m.kind {
	case typeLive:
		r.acceptLive(now, s, m)
	case typeBackfill:
		r.acceptFrame(s, typeBackfillAccepted, m.frame)
	case typeProbe:
		r.answerProbe(s, m)
	default:
		r.statistics.MalformedMessages++
	}
}

// acceptLive accepts live frames only in the order sent and with none missing, so that one sequence
// acknowledges all of them and the history is complete.
func (r *Replicator) acceptLive(now media.Instant, s *stream, m *message) {
	if m.previous != s.lastTransferred {
		return
	}
	earliestCapture, isMapped := r.config.Network.EarliestLocal(s.partner, m.earliestCapture)
	if !isMapped {
		earliestCapture = now.Add(-unknownAge)
	}
	s.lastTransferred, s.lastAccepted = m.frame.Sequence, m.frame.Sequence
	s.lastFrameAt, s.isActive, s.isWatched = now, true, m.isWatched
	r.retainFrame(s, liveFrame{media.Delivery{Frame: m.frame, Live: true, EarliestCapture: earliestCapture}, now})
	r.acceptFrame(s, typeLiveAccepted, m.frame)
}

// acceptFrame accepts frame even if the store refuses it, so that live video goes on with a full disk.
func (r *Replicator) acceptFrame(s *stream, answer messageType, frame media.Frame) {
	r.sendMessage(s, &message{kind: answer, sequences: frame.Sequence.ToRange()})
	if r.config.Store.Append(frame, s.record.Epoch) != nil {
		r.sendMessage(s, &message{kind: typeDropped, sequences: frame.Sequence.ToRange()})
	}
}

func (r *Replicator) answerProbe(s *stream, probe *message) {
	s.isLinked, s.lastAccepted = true, max(s.lastAccepted, probe.lastAccepted)
	if probe.previous != 0 && probe.previous <= s.lastTransferred {
		r.sendMessage(s, &message{kind: typeLiveAccepted, sequences: s.lastTransferred.ToRange()})
	} else {
		r.sendMessage(s, &message{kind: typeResume, attempt: probe.attempt, previous: s.lastTransferred})
	}
}
