package source

import (
	"time"

	"example.com/fieldcam/internal/media"
)

const (
	// A stream has reached its live edge once its timestamps have gained less than probeTolerance on
	// the clock for probeWindow, and for probeWaitCount waits, so that one stall does not decide it.
	probeWaitCount = 4
	probeWindow    = 200 * time.Millisecond
	probeTolerance = 40 * time.Millisecond
	// burstTimeout limits the real time that the search for the live edge takes.
	burstTimeout = 10 * time.Second
)

// burst holds a stream's frames until its live edge is found. Cameras and ffmpeg start with
// buffered video, which must be dated back, not played late.
type burst struct {
	heldFrames
	gainedAt   media.Instant
	gainOrigin media.Instant
	waitCount  int
	// slowCount is the number of frames whose arrival interval exceeded their timestamp interval by over rateTolerance.
	slowCount int
}

func (t *timeline) extendBurst(frame *timedFrame) {
	b := &t.burst
	var elapsed time.Duration
	if count := len(b.frames); count > 0 {
		last := b.frames[count-1]
		interval, waited := frame.decodeTime-last.decodeTime, frame.arrived.Sub(last.arrived)
		if interval < 0 || interval-waited > maxLiveTimestampJump {
			interval = waited
		}
		if waited > interval/2 {
			b.waitCount++
		}
		if float64(waited) > (1+rateTolerance)*float64(interval) {
			b.slowCount++
		}
		t.clockRate.addInterval(interval, waited)
		elapsed = last.elapsed + interval
	}
	b.addFrame(frame, elapsed)
	if origin := frame.arrived.Add(-elapsed); len(b.frames) == 1 || b.gainOrigin.Sub(origin) > probeTolerance {
		b.gainOrigin, b.gainedAt, b.waitCount = origin, frame.arrived, 0
	}
	if frame.arrived.Sub(b.gainedAt) >= probeWindow && b.waitCount >= probeWaitCount {
		t.clockRate = clockRateEstimator{} // The gain came from buffered frames, not from a fast clock.
		t.endBurst(false)
	} else if b.gainedAt.Sub(b.frames[0].arrived) > burstTimeout || b.byteCount > maxHeldBytes {
		t.pacedAge, t.mayBeBacklog = max(elapsed, burstTimeout), !frame.isPiped
		t.abandonBurst(frame.isPiped)
	}
}

// abandonBurst dates a burst whose live edge was not found.
func (t *timeline) abandonBurst(isRecorded bool) {
	for _, frame := range t.burst.frames {
		frame.IsTimeEstimated = true
	}
	t.endBurst(isRecorded)
}

// findBurstOrigin returns the latest time at which a live source can have captured the first frame of the burst.
func (t *timeline) findBurstOrigin() media.Instant {
	origin := media.Never
	for _, frame := range t.burst.frames {
		origin = min(origin, frame.arrived.Add(-t.clockRate.scaleInterval(frame.elapsed)))
	}
	return origin
}

// endBurst dates the frames of the burst: up to now if they are live, or from now on if they are recorded.
func (t *timeline) endBurst(isRecorded bool) {
	frames := t.burst.frames
	if frames == nil {
		return
	}
	last, origin := frames[len(frames)-1], t.findBurstOrigin()
	t.position = max(t.position, last.arrived)
	for _, frame := range frames {
		if isRecorded {
			t.dateRecordedFrame(frame.timedFrame, last.arrived)
			continue
		}
		captured := origin.Add(t.clockRate.scaleInterval(frame.elapsed))
		// If every interval was slow, the lateness may be the error of a slow clock whose rate is not measured yet.
		if lateness := frame.arrived.Sub(captured); lateness > stallTolerance && t.burst.slowCount == len(frames)-1 {
			frame.IsTimeEstimated, frame.Uncertainty = true, lateness
		}
		// A relay whose buffer overflowed omits video, so the time across a jump within its backlog is unknown.
		if jump := (last.decodeTime - frame.decodeTime) - (last.elapsed - frame.elapsed); jump != 0 && frame.arrived.Sub(captured) > stallTolerance {
			frame.IsTimeEstimated, frame.Uncertainty = true, jump.Abs()
		}
		t.setLiveCaptureTime(frame.timedFrame, captured)
	}
	t.isRecorded, t.burst = isRecorded, burst{}
	t.windowEnd, t.minLateness, t.pendingSlew = last.arrived.Add(driftWindow), 0, 0
}
