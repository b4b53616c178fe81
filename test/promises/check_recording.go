package promises

import (
	"slices"
	"time"
)

const (
	maxCaptureTimeError = time.Second
	// maxReplayDuration bounds a read's duration, which a history does not record.
	maxReplayDuration = 2 * time.Second
	// replayRangeMargin excludes the ends of a requested range, where an allowed capture time error
	// can move a frame out of it.
	replayRangeMargin = maxCaptureTimeError
)

func checkAcknowledgedFramesReplay(h *History, report reportFunc) {
	for f := range h.iterateFrames {
		if f.ackedAt != never && !f.isInFinalReplay {
			report("%v was acknowledged at %v in epoch %d and is not in the final replay", f, f.ackedAt, f.ackEpoch)
		}
	}
}

func checkCopyCounts(h *History, report reportFunc) {
	for f := range h.iterateFrames {
		if f.ackedAt != never && f.copyCount < 2 && !f.isArchived {
			report("%v was acknowledged at %v in epoch %d and has %d copies, expected at least 2", f, f.ackedAt, f.ackEpoch, f.copyCount)
		}
	}
}

func checkAcknowledgementsFollowSends(h *History, report reportFunc) {
	for f := range h.iterateFrames {
		if f.ackedAt != never && (f.sentAt > f.ackedAt || f.ackSequence != f.sequence) {
			report("%v was acknowledged at %v as sequence %d, under which it had not been sent", f, f.ackedAt, f.ackSequence)
		}
	}
}

func checkSequencesAreUnique(h *History, report reportFunc) {
	for f := range h.iterateFrames {
		if first := f.device.camera.bySequence[f.sequence]; f.sentAt != never && first != f {
			report("%v has the sequence of %v", f, first)
		}
	}
}

func checkReceivedFramesMatch(h *History, report reportFunc) {
	for _, s := range h.subscriptions {
		for _, d := range s.deliveries {
			if s.camera.findMatch(d.identity) == nil {
				report("%v: sequence %d at %v matches no captured frame", s, d.sequence, d.time)
			}
		}
	}
	for _, p := range h.replays {
		for _, replayed := range p.frames {
			if p.camera.findMatch(replayed.identity) == nil {
				report("%v: sequence %d matches no captured frame", p, replayed.sequence)
			}
		}
	}
}

func checkRecordingsAreComplete(h *History, report reportFunc) {
	for f := range h.iterateFrames {
		if f.device.index == 0 && f.track != trackLowVideo && !f.device.camera.hasRevokeRequest && !f.isInFinalReplay {
			report("%v is not in the final replay (sent: %t)", f, f.sentAt != never)
		}
	}
}

// isReplayPromised reports whether p had to succeed: two unreachable nodes can hide a frame.
func (h *History) isReplayPromised(p *replay) bool {
	return p.isFinal || h.countFailures(p.time, p.time+maxReplayDuration) < 2
}

func checkReplaysSucceed(h *History, report reportFunc) {
	for _, p := range h.replays {
		if p.errorText != "" && h.isReplayPromised(p) {
			report("%v failed: %s", p, p.errorText)
		}
	}
}

// checkReplaysHaveAcknowledgedFrames checks the replays made during the run. Each must have every
// frame of its range that was acknowledged before the request, and the acknowledged frames back to
// that frame's keyframe.
func checkReplaysHaveAcknowledgedFrames(h *History, report reportFunc) {
	for _, p := range h.replays {
		if h.isReplayPromised(p) {
			for _, f := range listMissingFrames(p) {
				if !h.mayLastCopyBeUnreachable(f, p.time) {
					report("%v of [%v, %v) lacks %v, acknowledged at %v", p, p.start, p.end, f, f.ackedAt)
				}
			}
		}
	}
}

// mayLastCopyBeUnreachable reports whether a node restarted before readAt with a disk that can have lost f, and
// another node was absent from that restart until readAt, so that repair could not read its copy.
func (h *History) mayLastCopyBeUnreachable(f *frame, readAt time.Duration) bool {
	return slices.ContainsFunc(h.faults, func(kill line) bool {
		lacksFrame := kill.Disk == "empty" || kill.Disk == "old" && f.ackedAt >= h.run.WarmupEnd
		return lacksFrame && f.sentAt < kill.Time && kill.End <= readAt && slices.ContainsFunc(h.faults, func(absence line) bool {
			return absence.Node != kill.Node && absence.Fault != "node_degrade" &&
				absence.Time <= kill.End && absence.End >= readAt-nodeRecoveryTime
		})
	})
}

// checkMissingFramesAreUnavailable applies under any number of faults: a replay may report an
// acknowledged frame as unknown, but never as absent.
func checkMissingFramesAreUnavailable(h *History, report reportFunc) {
	for _, p := range h.replays {
		for _, f := range listMissingFrames(p) {
			kind := gapKind{f.track, "unavailable"}
			if f.track == trackPosition {
				kind.track = trackVideo
			}
			unavailable := p.gaps[kind]
			containsFrame := func(gap timeRange) bool { return gap.containsTime(f.capturedAt, maxCaptureTimeError) }
			// A timeline has one state for each time, so a clone's video can cover the camera's gap.
			if len(p.camera.devices) == 1 && f.capturedAt >= p.start && !slices.ContainsFunc(unavailable, containsFrame) {
				report("%v lacks %v, acknowledged at %v, and reports only %v as unavailable", p, f, f.ackedAt, unavailable)
			}
		}
	}
}

// listMissingFrames returns the expected frames that p lacks, if it is a successful replay during the run.
func listMissingFrames(p *replay) []*frame {
	if p.isFinal || p.errorText != "" {
		return nil
	}
	isReplayed := map[identity]bool{}
	for _, replayed := range p.frames {
		isReplayed[replayed.identity] = true
	}
	var expected []*frame
	for _, d := range p.camera.devices {
		expected = append(expected, listExpectedFrames(p, d)...)
	}
	return slices.DeleteFunc(expected, func(f *frame) bool { return isReplayed[f.identity] })
}

// listExpectedFrames returns the frames of d that p must contain.
func listExpectedFrames(p *replay, d *device) []*frame {
	var expected []*frame
	for _, f := range d.frames {
		if f.ackedAt < p.time && f.capturedAt >= p.start+replayRangeMargin && f.capturedAt < p.end-replayRangeMargin {
			expected = append(expected, f)
		}
	}
	// The GOPs of a camera and its clone overlap in time, and a replay starts at only one keyframe.
	if len(expected) == 0 || len(d.camera.devices) > 1 {
		return expected
	}
	for i := expected[0].index; i >= 0 && d.frames[i].ackedAt < p.time; i-- {
		if d.frames[i].isKeyframe {
			return slices.Concat(d.frames[i:expected[0].index], expected)
		}
	}
	return expected
}

func checkReplayOrder(h *History, report reportFunc) {
	for _, p := range h.replays {
		var previous [seriesCount]uint64
		for _, replayed := range p.frames {
			series := findSeries(replayed.sequence)
			if replayed.sequence <= previous[series] {
				report("%v: sequence %d follows %d", p, replayed.sequence, previous[series])
			}
			previous[series] = replayed.sequence
		}
	}
}

func checkCaptureTimes(h *History, report reportFunc) {
	for _, p := range h.replays {
		for _, replayed := range p.frames {
			f := p.camera.findMatch(replayed.identity)
			if f != nil && (replayed.captureTime-f.capturedAt).Abs() > max(maxCaptureTimeError, replayed.statedError) {
				report("%v: %v has the capture time %v", p, f, replayed.captureTime)
			}
		}
	}
}
