package promises

import (
	"fmt"
	"slices"
	"time"
)

// timeline is one node's answer to a request for a camera's timeline.
type timeline struct {
	camera           *camera
	node             int
	time, answeredAt time.Duration
	ranges           map[string][]timeRange // By state.
}

func (t *timeline) String() string {
	return fmt.Sprintf("node %d's timeline of %v at %v", t.node, t.camera, t.time)
}

func (r *reader) addTimelineLine(l *line) error {
	switch l.Type {
	case "timeline":
		return updateEntry(r.camerasByID, "camera", l.Camera, func(c *camera) {
			t := &timeline{camera: c, node: l.Node, time: l.Time, answeredAt: l.Answer, ranges: map[string][]timeRange{}}
			r.timelinesByID[l.Timeline], r.timelines = t, append(r.timelines, t)
		})
	case "timeline_range":
		return updateEntry(r.timelinesByID, "timeline", l.Timeline, func(t *timeline) {
			t.ranges[l.State] = append(t.ranges[l.State], timeRange{r.convertUTC(l.StartUTC), r.convertUTC(l.EndUTC)})
		})
	}
	return nil
}

// checkTimelineStates reports each range whose state is false for a main frame of device 0.
func checkTimelineStates(h *History, report reportFunc) {
	for _, t := range h.timelines {
		for state, ranges := range t.ranges {
			for _, part := range ranges {
				for _, f := range t.camera.devices[0].frames {
					if f.track == trackVideo && part.containsTime(f.findRecordedTime()) && h.isStateFalse(t, state, f) {
						report("%v says %s for %v, which contains %v, acknowledged at %v", t, state, part, f, f.ackedAt)
						break
					}
				}
			}
		}
	}
}

// isStateFalse judges by the faults alone. It does not use the history's record of which nodes held f.
func (h *History) isStateFalse(t *timeline, state string, f *frame) bool {
	wasAcknowledged := f.ackedAt < t.time
	switch state {
	case "saved":
		return !f.isInFinalReplay && len(t.camera.devices) == 1
	case "lost", "expired", "never_captured":
		return f.isInFinalReplay
	case "not_uploaded", "low_rate":
		return wasAcknowledged
	default: // A node under a fault of its own may reach no holder.
		isAskedNodeFaulty := slices.ContainsFunc(h.faults, func(fault line) bool {
			return fault.Node == t.node && fault.Time <= t.answeredAt && h.findRecoveryStart(fault) >= t.time-nodeRecoveryTime
		})
		return wasAcknowledged && !isAskedNodeFaulty && h.countFailures(t.time, t.answeredAt) < 2 && !h.mayLastCopyBeUnreachable(f, t.time)
	}
}

// checkNeverCapturedRangesAreEmpty covers device 0: the cluster cannot know of a clone that has not connected.
func checkNeverCapturedRangesAreEmpty(h *History, report reportFunc) {
	h.visitFramesInGaps("never_captured", func(p *replay, gap timeRange, f *frame) {
		// The simulator dates a scenario's backlog before the run, and so before the camera's registration, which no device can.
		// Until the agent reports that backlog, a node rightly excludes all of that time.
		if isBeforeRegistration := gap.start <= p.start && gap.end < 0 && f.ackedAt > p.time; !isBeforeRegistration {
			report("%v reports %v as never captured, which contains %v", p, gap, f)
		}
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
