package bond

import "example.com/fieldcam/internal/media"

// isInShortage reports whether the owner has set a rate limit, also one that does not apply to a watched camera.
func (s *Sender) isInShortage(now media.Instant) bool { return now < s.limiter.expiresAt }

// updateStandby decides how much of a held low-rate video is sent in case the main video is late.
func (s *Sender) updateStandby(now media.Instant, isUseful bool, goodput float64) {
	s.hasStandby = isUseful && !s.isBacklogUrgent && !s.isInShortage(now)
	s.updateBackfillWindow()
	mainFrames, low := s.live[media.SeriesMain].frames.Items(), &s.live[media.SeriesLow]
	if !isUseful || len(mainFrames) == 0 {
		return
	}
	// Repairs delay the main video without the backlog that causes a switch.
	mainDelay := now.Sub(mainFrames[0].CapturedAt) - s.findFastestPath().delay
	if mainDelay.Seconds()+min(float64(low.countPendingBytes())/goodput, 2*mainDelay.Seconds()) > s.tuning.PromotionDelay.Seconds() {
		low.heldFrom = now.Add(-s.tuning.PromotionAge)
	}
}

// findStandbyFrame returns the first held low-rate frame with bytes to send ahead of a switch, or nil.
func (s *Sender) findStandbyFrame() *outgoingFrame {
	main, low := &s.live[media.SeriesMain], &s.live[media.SeriesLow]
	q, end := low, media.Never
	switch {
	case s.fallback.isActive && s.tuning.MainStandbyLag > 0:
		if end = low.stream.lastFrameAt; low.frames.Len() > 0 {
			end = low.frames.Items()[0].CapturedAt.Add(-low.stream.frameInterval)
		}
		q, end = main, end.Add(-s.tuning.MainStandbyLag)
	case !s.hasStandby:
		return nil
	case s.tuning.StandbyLead > 0 && main.frames.Len() > 0:
		end = max(main.frames.Items()[0].CapturedAt.Add(s.tuning.StandbyLead), main.stream.lastFrameAt.Add(-s.tuning.PromotionAge))
	}
	for _, frame := range q.frames.Items()[len(q.listSendable()):] {
		if frame.CapturedAt < end && !frame.pending.IsEmpty() && frame.fitsCredit(s.feedback.LiveCredit) {
			return frame
		}
	}
	return nil
}
