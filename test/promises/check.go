package promises

import (
	"fmt"
	"strings"
)

const maxExampleCount = 5

// Violation is the result of one failed check.
type Violation struct {
	Check string
	Count int
	// Examples describes the first occurrences.
	Examples []string
}

func (v Violation) String() string {
	return fmt.Sprintf("%s: %d\n  %s", v.Check, v.Count, strings.Join(v.Examples, "\n  "))
}

// reportFunc records one occurrence of a violation.
type reportFunc func(format string, arguments ...any)

// checks lists every check. journal/independent-check.md maps them to the promises.
var checks = []struct {
	name string
	run  func(*History, reportFunc)
}{
	{"acknowledged_lost", checkAcknowledgedFramesReplay},
	{"under_replicated", checkCopyCounts},
	{"false_acknowledgement", checkAcknowledgementsFollowSends},
	{"sequence_reused", checkSequencesAreUnique},
	{"corrupt_frame", checkReceivedFramesMatch},
	{"recording_gap", checkRecordingsAreComplete},

	{"replay_failed", checkReplaysSucceed},
	{"replay_incomplete", checkReplaysHaveAcknowledgedFrames},
	{"false_absence", checkMissingFramesAreUnavailable},
	{"false_never_captured", checkNeverCapturedRangesAreEmpty},
	{"false_loss", checkLostFramesNeverAppear},
	{"false_gap_state", checkTimelineStates},
	{"request_incomplete", checkFootageRequests},
	{"replay_order", checkReplayOrder},
	{"capture_time_error", checkCaptureTimes},

	{"epoch_conflict", checkEpochs},
	{"stale_epoch_frame", checkStaleEpochsAreRefused},
	{"revoked_frame", checkRevokedFramesAreRefused},
	{"revoked_session", checkRevokedHandshakesAreRefused},
	{"false_revocation", checkOnlyRevokedKeysAreCalledRevoked},
	{"revocation_incomplete", checkRevocationsSucceed},
	{"clone_admitted", checkClonesAreRefused},

	{"order", checkDeliveryOrder},
	{"unreported_gap", checkGapReports},
	{"undecodable_frame", checkDeliveriesAreDecodable},
	{"picture_order", checkPicturesMoveForward},
	{"unmarked_delay", checkLiveMarks},
	{"playout_delay", checkPlayoutDelays},
	{"stalled_view", checkViewsProgress},
	{"stalled_audio", checkAudioProgresses},
	{"keyframe_request", checkNoKeyframeRequests},

	{"alert_lost", checkAlertsReachConsoles},
	{"alert_unacknowledged", checkAlertsAreAcknowledged},
	{"console_disconnected", checkConsolesReconnect},

	{"memory_budget", checkMemoryBudget},
	{"node_crash", checkNoCrashes},
	{"empty_history", checkHistoryHasTraffic},
}

// CheckPromises runs every check and returns those that failed.
func (h *History) CheckPromises() []Violation {
	var violations []Violation
	for _, check := range checks {
		violation := Violation{Check: check.name}
		check.run(h, func(format string, arguments ...any) {
			violation.Count++
			if violation.Count <= maxExampleCount {
				violation.Examples = append(violation.Examples, fmt.Sprintf(format, arguments...))
			}
		})
		if violation.Count > 0 {
			violations = append(violations, violation)
		}
	}
	return violations
}

func checkMemoryBudget(h *History, report reportFunc) {
	for _, node := range h.nodes {
		if node.PeakRSSBytes > h.run.NodeMemoryBytes {
			report("node %d has a peak RSS of %d bytes, expected at most %d", node.Node, node.PeakRSSBytes, h.run.NodeMemoryBytes)
		}
	}
}

func checkNoCrashes(h *History, report reportFunc) {
	for _, crash := range h.crashes {
		report("node %d exited: %s", crash.Node, crash.Reason)
	}
}

// checkHistoryHasTraffic rejects a run that satisfies the other checks because nothing happened.
func checkHistoryHasTraffic(h *History, report reportFunc) {
	if s := h.ComputeSummary(); s.AckCount == 0 || s.DeliveryCount == 0 || s.LiveSampleCount == 0 {
		report("%d acknowledgements, %d deliveries and %d live samples, expected at least 1 of each",
			s.AckCount, s.DeliveryCount, s.LiveSampleCount)
	}
}

func (c *camera) String() string { return fmt.Sprintf("camera %d (%s)", c.id, c.group) }

func (d *device) String() string { return fmt.Sprintf("%v device %d", d.camera, d.index) }

func (f *frame) String() string {
	return fmt.Sprintf("%v %s frame %d (sequence %d, captured at %v)", f.device, f.track, f.index, f.sequence, f.capturedAt)
}

func (s *subscription) String() string { return fmt.Sprintf("subscription %d to %v", s.id, s.camera) }

func (p *replay) String() string { return fmt.Sprintf("replay %d of %v at %v", p.id, p.camera, p.time) }

func (r timeRange) String() string { return fmt.Sprintf("[%v, %v)", r.start, r.end) }
