package source

import (
	"math"
	"time"

	"example.com/fieldcam/internal/media"
)

const (
	// A stream has reached its live edge once its timestamps have gained less than probeTolerance on
	// the clock for probeWindow, and for probeWaitCount waits, so that one stall does not decide it.
	probeWaitCount = 4
	probeWindow    = 200 * time.Millisecond
	probeTolerance = 40 * time.Millisecond
	// A stream that starts with a longer or larger burst is a recording that is being piped in.
	maxBurstDuration = 15 * time.Second
	maxBurstBytes    = 8 << 20

	// A timestamp that jumps further ahead than this is a discontinuity.
	maxLiveTimestampJump     = time.Second
	maxRecordedTimestampJump = time.Minute
	minFrameInterval         = 100 * time.Microsecond
	// slewDivisor limits a correction for clock drift to that fraction of a frame interval.
	slewDivisor = 10
	// If every frame of a driftWindow is later than driftTolerance, the source's clock is slow. If
	// every one is later than stallTolerance, its clock has stopped for a while.
	driftWindow    = 2 * time.Second
	driftTolerance = 50 * time.Millisecond
	stallTolerance = 500 * time.Millisecond
)

// timeline maps the timestamps of one track to capture instants. It keeps the intervals that the encoder
// gave, so that arrival jitter does not reach the recording, and follows the drift of its clock.
type timeline struct {
	isRecorded bool
	// previous is the latest dated frame, and position its capture time before that was made to rise.
	previous *timedFrame
	position media.Instant
	interval time.Duration
	// restartAt is the earliest time at which a looped recording starts again.
	restartAt media.Instant
	clockRate clockRateEstimator

	// burst holds a stream's first frames until its live edge is found. Cameras and ffmpeg start with
	// buffered video, which must be dated back, not played late.
	burst      []burstFrame
	burstBytes int
	gainedAt   media.Instant
	gainOrigin media.Instant
	waitCount  int

	windowEnd   media.Instant
	minLateness time.Duration
	pendingSlew time.Duration
}

type burstFrame struct {
	*timedFrame
	// elapsed is the source's time since the first frame of the burst, without discontinuities.
	elapsed time.Duration
}

// addFrame dates frame now or during a later call. The capture time may be in the future.
func (t *timeline) addFrame(frame *timedFrame) {
	if frame.isFirst {
		t.endBurst(false)
		t.isRecorded, t.clockRate = frame.isRecorded, clockRateEstimator{}
	}
	switch {
	case t.isRecorded:
		t.dateRecordedFrame(frame, frame.arrived)
	case frame.isFirst || t.burst != nil:
		t.extendBurst(frame)
	default:
		t.dateLiveFrame(frame)
	}
}

func (t *timeline) extendBurst(frame *timedFrame) {
	var elapsed time.Duration
	if count := len(t.burst); count > 0 {
		last := t.burst[count-1]
		interval, waited := frame.decodeTime-last.decodeTime, frame.arrived.Sub(last.arrived)
		if interval < 0 || interval-waited > maxLiveTimestampJump {
			interval = waited
		}
		if waited > interval/2 {
			t.waitCount++
		}
		t.clockRate.addInterval(interval, waited)
		elapsed = last.elapsed + interval
	}
	t.burst = append(t.burst, burstFrame{frame, elapsed})
	t.burstBytes += len(frame.Payload)
	if origin := frame.arrived.Add(-elapsed); frame.isFirst || t.gainOrigin.Sub(origin) > probeTolerance {
		t.gainOrigin, t.gainedAt, t.waitCount = origin, frame.arrived, 0
	}
	if elapsed > maxBurstDuration || t.burstBytes > maxBurstBytes {
		t.endBurst(frame.isPiped)
	} else if frame.arrived.Sub(t.gainedAt) >= probeWindow && t.waitCount >= probeWaitCount {
		t.clockRate = clockRateEstimator{} // The gain came from buffered frames, not from a fast clock.
		t.endBurst(false)
	}
}

// endBurst dates the held frames: up to now if they are live, or from now on if they are recorded.
func (t *timeline) endBurst(isRecorded bool) {
	if t.burst == nil {
		return
	}
	now := t.burst[len(t.burst)-1].arrived
	origin := now
	for _, frame := range t.burst {
		origin = min(origin, frame.arrived.Add(-t.clockRate.scaleInterval(frame.elapsed)))
	}
	for _, frame := range t.burst {
		if isRecorded {
			t.dateRecordedFrame(frame.timedFrame, now)
		} else {
			t.setCaptureTime(frame.timedFrame, origin.Add(t.clockRate.scaleInterval(frame.elapsed)))
		}
	}
	t.isRecorded = isRecorded
	t.windowEnd, t.minLateness, t.pendingSlew = now.Add(driftWindow), 0, 0
	t.burst, t.burstBytes = nil, 0
}

func (t *timeline) dateRecordedFrame(frame *timedFrame, now media.Instant) {
	if t.previous == nil {
		t.setCaptureTime(frame, now)
		return
	}
	if frame.isFirst {
		t.setCaptureTime(frame, max(t.position.Add(t.interval), t.restartAt))
		return
	}
	if interval := frame.decodeTime - t.previous.decodeTime; interval >= 0 && interval <= maxRecordedTimestampJump {
		t.interval = interval
	}
	t.setCaptureTime(frame, t.position.Add(t.interval))
}

func (t *timeline) dateLiveFrame(frame *timedFrame) {
	sourceInterval := frame.decodeTime - t.previous.decodeTime
	interval := t.clockRate.scaleInterval(sourceInterval)
	captured := t.position.Add(interval)
	isDiscontinuous := interval < 0 || captured.Sub(frame.arrived) > maxLiveTimestampJump
	if isDiscontinuous || t.clockRate.addInterval(sourceInterval, frame.arrived.Sub(t.previous.arrived)) {
		t.minLateness, t.pendingSlew = 0, 0
		t.setCaptureTime(frame, frame.arrived)
		return
	}
	t.setCaptureTime(frame, captured.Add(t.correctDrift(frame.arrived, frame.arrived.Sub(captured), interval)))
}

func (t *timeline) setCaptureTime(frame *timedFrame, captured media.Instant) {
	if frame.Captured = captured; t.previous != nil {
		frame.Captured = max(captured, t.previous.Captured.Add(minFrameInterval))
	}
	frame.isDated = true
	t.previous, t.position = frame, captured
}

// correctDrift returns how far to move the origin at a frame that arrived lateness after its time.
func (t *timeline) correctDrift(now media.Instant, lateness, interval time.Duration) time.Duration {
	t.minLateness = min(t.minLateness, lateness)
	var correction time.Duration
	if now >= t.windowEnd {
		if t.minLateness > stallTolerance {
			correction = t.minLateness
		} else if t.minLateness > driftTolerance {
			t.pendingSlew = t.minLateness
		}
		t.windowEnd, t.minLateness = now.Add(driftWindow), math.MaxInt64
	}
	if lateness < 0 {
		t.pendingSlew = 0
		return max(lateness, -interval/slewDivisor)
	}
	slew := min(t.pendingSlew, interval/slewDivisor, lateness-correction)
	t.pendingSlew -= slew
	return correction + slew
}
