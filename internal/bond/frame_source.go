package bond

import (
	"time"

	"example.com/fieldcam/internal/media"
	"example.com/fieldcam/internal/wire"
)

// The scheduler decides which path may send now. The methods in this file decide which bytes it sends.

// findLiveFrame returns the live frame to send next among those that match query, or nil.
func (s *Sender) findLiveFrame(_ media.Instant, query pendingQuery) *outgoingFrame {
	return s.live.findPending(query)
}

// findBackfillFrame returns the backfill frame to send next on p, or nil.
func (s *Sender) findBackfillFrame(now media.Instant, p *path) *outgoingFrame {
	return s.backfill.findPending(now, p, s.feedback.backfillCredit)
}

func (s *Sender) countPendingLiveBytes() int { return s.live.countPendingBytes() }

// findOldestLiveCapture returns the capture time of the oldest live frame with no transport ack, or media.Never.
func (s *Sender) findOldestLiveCapture() media.Instant {
	if s.live.frames.len() == 0 {
		return media.Never
	}
	return s.live.frames.items()[0].CapturedAt
}

// estimateMainRate returns the bytes per second of the main video between its keyframes.
func (s *Sender) estimateMainRate() float64 { return s.live.stream.deltaRate() }

// isWaitingToFillPacket reports whether first is the newest frame of an unwatched camera, and has so few
// pending bytes that they wait to share a packet with the next frame.
func (s *Sender) isWaitingToFillPacket(now media.Instant, first *outgoingFrame) bool {
	const maxFillDelay = 80 * time.Millisecond
	frames, dueAt := s.live.frames.items(), first.CapturedAt.Add(maxFillDelay)
	if s.feedback.isWatched || now >= dueAt || first != frames[len(frames)-1] || first.pending.size() >= wire.MaxPlaintextSize-minFragmentSpace {
		return false
	}
	s.lowerDeadline(dueAt)
	return true
}

// updateQueues retires the frames that an ack has completed, and applies its outcomes.
func (s *Sender) updateQueues(now media.Instant, firstOutcomeIndex uint16, outcomes []outcome) {
	s.live.removeAcked()
	s.backfill.removeFrames((*outgoingFrame).isAcked)
	s.applyOutcomeWindow(firstOutcomeIndex, outcomes)
	s.backfill.requeueOverdue(now, s.live.frames.items())
}

func (s *Sender) applyOutcomeWindow(firstIndex uint16, outcomes []outcome) {
	for offset, entry := range outcomes {
		index := firstIndex + uint16(offset)
		if int16(index-s.appliedOutcomeCount) < 0 {
			continue
		}
		s.appliedOutcomeCount = index + 1
		s.backfill.applyOutcome(entry)
		switch entry.kind {
		case outcomeDropped:
			s.live.restartFrames(entry.sequences)
			s.backfill.excludeFromBacklog(s.live.frames.items())
		case outcomeDurable:
			s.config.OnDurable(entry.sequences)
		default:
			if s.config.OnRefused != nil {
				s.config.OnRefused(entry.sequences, entry.kind.refusal())
			}
		}
	}
}
