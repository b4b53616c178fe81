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
	if low := &s.live[media.SeriesLow]; s.hasStandby {
		for _, frame := range low.frames.Items()[len(low.listSendable()):] {
			if !frame.pending.IsEmpty() && frame.fitsCredit(s.feedback.LiveCredit) {
				return frame
			}
		}
	}
	return nil
}
