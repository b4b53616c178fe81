package report

import "fmt"

// Violation names a broken promise.
type Violation string

// The violations.
const (
	AcknowledgedLost Violation = "acknowledged_lost"
	UnderReplicated  Violation = "under_replicated"
	CorruptFrame     Violation = "corrupt_frame"
	RecordingGap     Violation = "recording_gap"
	CaptureTimeError Violation = "capture_time_error"
	EpochConflict    Violation = "epoch_conflict"
	StaleEpochFrame  Violation = "stale_epoch_frame"
	RevokedFrame     Violation = "revoked_frame"
	Order            Violation = "order"
	UnreportedGap    Violation = "unreported_gap"
	UnmarkedDelay    Violation = "unmarked_delay"
	MemoryBudget     Violation = "memory_budget"
	NodeCrash        Violation = "node_crash"
	AlertLost        Violation = "alert_lost"
	FalseGapState    Violation = "false_gap_state"
)

var allViolations = []Violation{
	AcknowledgedLost, UnderReplicated, CorruptFrame, RecordingGap, CaptureTimeError, EpochConflict,
	StaleEpochFrame, RevokedFrame, Order, UnreportedGap, UnmarkedDelay, MemoryBudget, NodeCrash, AlertLost, FalseGapState,
}

const maxExamples = 5

// New returns a report in which every violation has the count 0.
func New() *Report {
	r := &Report{Groups: map[string]Group{}, Cells: map[string]Cell{}, Violations: map[Violation]int{}, ViolationExamples: map[Violation][]string{}}
	for _, violation := range allViolations {
		r.Violations[violation] = 0
	}
	return r
}

// AddViolation counts one occurrence of violation, which format and arguments describe.
func (r *Report) AddViolation(violation Violation, format string, arguments ...any) {
	r.Violations[violation]++
	if r.Violations[violation] <= maxExamples {
		r.ViolationExamples[violation] = append(r.ViolationExamples[violation], fmt.Sprintf(format, arguments...))
	}
}

// CountViolations returns the total of all violation counts.
func (r *Report) CountViolations() int {
	total := 0
	for _, count := range r.Violations {
		total += count
	}
	return total
}

// MarkUnchecked discards violations that the run had no means to observe.
func (r *Report) MarkUnchecked(violations ...Violation) {
	r.Unchecked = violations
	for _, violation := range violations {
		delete(r.Violations, violation)
		delete(r.ViolationExamples, violation)
	}
}
