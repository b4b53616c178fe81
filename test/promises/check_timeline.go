package promises

import "time"

// checkNeverCapturedRangesAreEmpty covers device 0: the cluster cannot know of a clone that has not connected.
func checkNeverCapturedRangesAreEmpty(h *History, report reportFunc) {
	h.visitFramesInGaps("never_captured", func(p *replay, gap timeRange, f *frame) {
		report("%v reports %v as never captured, which contains %v", p, gap, f)
	})
}

// checkLostFramesNeverAppear rejects a report that footage is gone if the final replay has it.
func checkLostFramesNeverAppear(h *History, report reportFunc) {
	for _, state := range []string{"lost", "expired"} {
		h.visitFramesInGaps(state, func(p *replay, gap timeRange, f *frame) {
			if f.isInFinalReplay {
				report("%v reports %v as %s, and the final replay has %v, acknowledged at %v", p, gap, state, f, f.ackedAt)
			}
		})
	}
}

// visitFramesInGaps visits each frame of a device 0 that lies in a gap of its track with the given state.
func (h *History) visitFramesInGaps(state string, visit func(*replay, timeRange, *frame)) {
	for _, p := range h.replays {
		for _, f := range p.camera.devices[0].frames {
			for _, gap := range p.gaps[gapKind{f.track, state}] {
				if gap.containsTime(f.findRecordedTime()) {
					visit(p, gap, f)
				}
			}
		}
	}
}

// findRecordedTime returns the time of f on the timeline, and the negated bound on its error.
func (f *frame) findRecordedTime() (recordedAt, margin time.Duration) {
	if f.isInFinalReplay {
		return f.recordedAt, 0
	}
	return f.capturedAt, -maxCaptureTimeError
}
