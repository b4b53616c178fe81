package bond

import (
	"time"

	"example.com/fieldcam/internal/bond/codec"
	"example.com/fieldcam/internal/media"
	"example.com/fieldcam/internal/wire"
)

// The scheduler decides which path may send now. The methods in this file decide which bytes it sends.

// maxFillDelay is how long a few bytes wait for the next frame, to share its packet.
const maxFillDelay = 80 * time.Millisecond

// pendingQuery selects the live frame from which a path sends.
type pendingQuery struct {
	// skipBytes is the number of pending bytes to leave to other paths.
	skipBytes int
	// credit does not apply to the first frame of a series, since that one releases memory at the receiver.
	credit int
}

// findLiveFrame returns the live frame with the highest priority among those that match query, or nil.
func (s *Sender) findLiveFrame(query pendingQuery) *outgoingFrame {
	// Each of two equal paths is ahead of the other by part of a packet. Both would go on skipping a small
	// frame for as long as the main series has a backlog.
	isTied := query.skipBytes < wire.MaxPlaintextSize
	for _, series := range media.SeriesByPriority {
		for index, frame := range s.live[series].listSendable() {
			if frame.pending.IsEmpty() {
				continue
			}
			if index > 0 && !frame.fitsCredit(query.credit) {
				break
			}
			query.skipBytes -= frame.pending.Size()
			if query.skipBytes < 0 || isTied && series != media.SeriesMain {
				return frame
			}
		}
	}
	return nil
}

func (s *Sender) countPendingLiveBytes() int {
	total := 0
	for series := range s.live {
		total += countPendingBytes(s.live[series].listSendable())
	}
	return total
}

// findOldestLiveCapture returns the capture time of the oldest live frame with no transport ack, or media.Never.
func (s *Sender) findOldestLiveCapture() media.Instant {
	oldest := media.Never
	for series := range s.live {
		if frames := s.live[series].listSendable(); len(frames) > 0 {
			oldest = min(oldest, frames[0].CapturedAt)
		}
	}
	return oldest
}

// estimateMainRate returns the bytes per second of the main video between its keyframes.
// It is zero under a rate limit, where idle paths need not be measured.
func (s *Sender) estimateMainRate() float64 {
	if main := &s.live[media.SeriesMain]; !main.isHeld() || s.fallback.isActive {
		return main.stream.deltaRate()
	}
	return 0
}

// isWaitingToFillPacket reports whether the pending live bytes, which start in first, are so few that
// they wait to share a packet with the next video frame. Of a watched camera only audio waits, and
// only for as long as the picture that it accompanies takes to be captured.
func (s *Sender) isWaitingToFillPacket(now media.Instant, first *outgoingFrame) bool {
	dueAt, pendingBytes := first.CapturedAt.Add(maxFillDelay), 0
	if s.feedback.IsWatched {
		dueAt = first.CapturedAt.Add(maxFillDelay / 2)
	}
	if now >= dueAt {
		return false
	}
	for series := range s.live {
		size := countPendingBytes(s.live[series].listSendable())
		pendingBytes += size
		isUrgent := size > 0 && s.feedback.IsWatched && media.Series(series) != media.SeriesAudio
		if isUrgent || pendingBytes >= wire.MaxPlaintextSize-minFragmentSpace {
			return false
		}
	}
	s.lowerDeadline(dueAt)
	return true
}

// updateQueues retires the frames that an ack has completed, and applies its outcomes.
func (s *Sender) updateQueues(now media.Instant, firstOutcomeIndex uint16, outcomes []codec.Outcome) {
	for series := range s.live {
		s.live[series].removeAcked()
	}
	s.backfill.removeFrames((*outgoingFrame).isAcked)
	s.applyOutcomeWindow(firstOutcomeIndex, outcomes)
	if p := s.findFastestPath(); p != nil {
		s.backfill.requeueOverdue(now, p.delay, &s.live)
	}
	s.updateHolds(now)
}

func (s *Sender) applyOutcomeWindow(firstIndex uint16, outcomes []codec.Outcome) {
	for offset, entry := range outcomes {
		index := firstIndex + uint16(offset)
		if int16(index-s.appliedOutcomeCount) < 0 {
			continue
		}
		s.appliedOutcomeCount = index + 1
		s.backfill.applyOutcome(entry)
		switch entry.Kind {
		case codec.OutcomeDropped:
			s.live[entry.Sequences.Start.Series()].restartFrames(entry.Sequences)
			s.backfill.excludeLiveFrames(&s.live)
		case codec.OutcomeDurable:
			s.config.OnDurable(entry.Sequences)
		default:
			if s.config.OnRefused != nil {
				s.config.OnRefused(entry.Sequences, entry.Kind.Refusal())
			}
		}
	}
}
