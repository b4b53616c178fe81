package source

import (
	"math"
	"slices"
	"time"

	"example.com/fieldcam/internal/media"
)

// lateWindow is the period over which the minimum of the lateness is taken.
const lateWindow = time.Second

// lateFrames holds frames that are later than stallTolerance, for up to two windows. If the lateness falls again, they were
// delayed. If it is the same in both windows, the source runs in real time, and its clock had stopped.
type lateFrames struct {
	heldFrames
	windowEnd media.Instant
	// windowStart is the index of the first frame of the current window.
	windowStart int
	// isCatchingUp is set if the lateness fell between the latest two windows.
	isCatchingUp bool
}

func (t *timeline) holdLateFrame(frame *timedFrame, elapsed time.Duration) {
	if len(t.late.frames) == 0 {
		t.late.windowEnd, t.late.isCatchingUp = frame.arrived.Add(lateWindow), false
	}
	t.late.addFrame(frame, elapsed)
	t.windowEnd, t.minLateness, t.pendingSlew = frame.arrived.Add(driftWindow), 0, 0
	if t.late.byteCount > maxHeldBytes {
		t.releaseLateFrames(len(t.late.frames), true)
	}
}

func (t *timeline) findMinLateness(frames []heldFrame) time.Duration {
	lateness := time.Duration(math.MaxInt64)
	for _, frame := range frames {
		lateness = min(lateness, frame.arrived.Sub(t.position)-frame.elapsed)
	}
	return lateness
}

// closeLateWindow compares the current window, if it has ended by now, with the previous one.
func (t *timeline) closeLateWindow(now media.Instant) {
	l := &t.late
	if len(l.frames) == 0 || now < l.windowEnd {
		return
	}
	previous, current := t.findMinLateness(l.frames[:l.windowStart]), t.findMinLateness(l.frames[l.windowStart:])
	if (previous - current).Abs() <= driftTolerance {
		t.position = t.position.Add(min(previous, current))
		t.releaseLateFrames(len(l.frames), false)
		return
	}
	l.isCatchingUp = l.windowStart > 0 && current < previous
	t.releaseLateFrames(l.windowStart, true)
	l.windowStart, l.windowEnd = len(l.frames), now.Add(lateWindow)
}

// releaseLateFrames dates the first count late frames by their timestamps, which gives the earliest possible times.
func (t *timeline) releaseLateFrames(count int, isEstimated bool) {
	if count == 0 {
		return
	}
	l := &t.late
	origin, released := t.position, l.frames[count-1].elapsed
	for _, frame := range l.frames[:count] {
		if t.setLiveCaptureTime(frame.timedFrame, origin.Add(frame.elapsed)); isEstimated {
			frame.IsTimeEstimated, frame.Uncertainty = true, frame.arrived.Sub(t.position)
		}
		l.byteCount -= len(frame.Payload) + frameOverhead
	}
	l.frames, l.windowStart = slices.Delete(l.frames, 0, count), 0
	for index := range l.frames {
		l.frames[index].elapsed -= released
	}
}
