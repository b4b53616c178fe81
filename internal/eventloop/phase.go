package eventloop

import "time"

// TickInterval is the time between ticks.
const TickInterval = 4 * time.Millisecond

// Phase is a task's position in a tick. A task that an earlier phase schedules runs in the same tick.
type Phase int

// The phases, in their order.
const (
	// PhaseControl also precedes the unfinished work of earlier ticks.
	PhaseControl Phase = iota
	PhaseUrgentRead
	PhaseViewerRead
	PhaseShard
	PhaseViewerTimer
	PhaseUrgentWrite
	// PhaseOutsideWrite is for the urgent lanes to other subclusters, most of which would carry one frame in a tick.
	PhaseOutsideWrite
	PhaseViewerWrite
	PhaseBatchWrite
	PhaseBatchRead
	phaseCount
)

// Interval returns the time between the ticks that include p.
func (p Phase) Interval() time.Duration {
	switch p {
	case PhaseViewerTimer:
		return 6 * TickInterval
	case PhaseOutsideWrite:
		return 4 * TickInterval
	case PhaseViewerWrite:
		return 2 * TickInterval
	default:
		return TickInterval
	}
}
