package replication

import (
	"slices"

	"example.com/fieldcam/internal/media"
)

func (r *Replicator) handleOwnerMessage(now media.Instant, s *stream, m *message) {
	switch m.kind {
	case typeLive:
		r.acceptLive(now, s, m)
	case typeBackfill:
		r.sendMessage(s, &message{kind: typeBackfillAccepted, sequences: m.frame.Sequence.ToRange()})
		r.effects.Appends = append(r.effects.Appends, Append{s.record.Epoch, m.frame})
	case typeProbe:
		r.answerProbe(s, m)
	default:
		r.statistics.MalformedMessages++
	}
}

// acceptLive accepts live frames only in the order sent and with none missing, so that one count
// acknowledges all of them and the history is complete. It does not depend on the store, so live video goes
// on with a full disk.
func (r *Replicator) acceptLive(now media.Instant, s *stream, m *message) {
	accepted := r.acceptedFrames[:0]
	clockOffset, isMapped := r.config.Network.EarliestLocal(s.partner, 0)
	for count, entries := m.liveCount, m.entries; len(entries) > 0 && count <= s.acceptedCount; count++ {
		delivery, demand, rest, err := parseEntry(entries)
		if err != nil {
			r.statistics.MalformedMessages++
			break
		}
		if entries = rest; count < s.acceptedCount {
			continue
		}
		if delivery.EarliestCapture += clockOffset; !isMapped {
			delivery.EarliestCapture = now.Add(-media.UnknownAge)
		}
		delivery.SetBuffer(m.buffer)
		s.countAccepted(&delivery.Frame)
		setStatusField(r, s, &s.Demand, demand)
		accepted = append(accepted, liveFrame{delivery, now})
		r.effects.Appends = append(r.effects.Appends, Append{s.record.Epoch, delivery.Frame})
	}
	if len(accepted) > 0 {
		r.retainExtent(s, accepted, len(m.entries))
		clear(accepted)
		r.acceptedFrames = accepted
		s.lastFrameAt = now
		setStatusField(r, s, &s.IsActive, true)
		r.sendMessage(s, &message{kind: typeLiveAccepted, liveCount: s.acceptedCount})
	}
}

// answerProbe repeats every answer that the owner may have missed.
func (r *Replicator) answerProbe(s *stream, probe *message) {
	setStatusField(r, s, &s.IsSynchronized, true)
	for _, synced := range slices.Concat(s.reported[:]...) {
		r.sendMessage(s, &message{kind: typeDurable, sequences: synced})
	}
	for series, sequence := range probe.lastAccepted {
		s.lastAccepted[series] = max(s.lastAccepted[series], sequence)
	}
	if probe.liveCount != 0 && probe.liveCount <= s.acceptedCount {
		r.sendMessage(s, &message{kind: typeLiveAccepted, liveCount: s.acceptedCount})
	} else {
		r.sendMessage(s, &message{kind: typeResume, attempt: probe.attempt, liveCount: s.acceptedCount})
	}
}
