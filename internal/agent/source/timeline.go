package source

import (
	"context"
	"math"
	"time"

	"example.com/fieldcam/internal/media"
	"example.com/fieldcam/internal/wait"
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

// timeline maps a source's timestamps to capture instants. It keeps the intervals that the encoder
// gave, so that arrival jitter does not reach the recording, and follows the drift of its clock.
type timeline struct {
	// origin is the instant of the source's timestamp zero.
	origin     media.Instant
	isRecorded bool
	previous   timedFrame
	interval   time.Duration
	started    bool

	// burst holds a stream's first frames until its live edge is found. Cameras and ffmpeg start with
	// buffered video, which must be dated back, not played late.
	burst      []timedFrame
	burstBytes int
	gainedAt   media.Instant
	gainOrigin media.Instant
	waitCount  int

	windowEnd   media.Instant
	minLateness time.Duration
	pendingSlew time.Duration
}

// addFrame returns the frames that now have a capture time, which may be in the future.
func (t *timeline) addFrame(frame timedFrame) []Frame {
	var dated []Frame
	frameOrigin := frame.arrived.Add(-frame.decodeTime)
	if frame.isFirst {
		dated = t.endBurst(false)
		t.origin, t.gainOrigin, t.gainedAt, t.isRecorded = frameOrigin, frameOrigin, frame.arrived, frame.isRecorded
	}
	if t.isRecorded || !frame.isFirst && t.burst == nil {
		return append(dated, t.stampFrame(frame))
	}
	if count := len(t.burst); count > 0 && frame.arrived.Sub(t.burst[count-1].arrived) > (frame.decodeTime-t.burst[count-1].decodeTime)/2 {
		t.waitCount++
	}
	t.burst, t.burstBytes = append(t.burst, frame), t.burstBytes+len(frame.Payload)
	if t.origin = min(t.origin, frameOrigin); t.gainOrigin.Sub(t.origin) > probeTolerance {
		t.gainOrigin, t.gainedAt, t.waitCount = t.origin, frame.arrived, 0
	}
	isTooLong := frame.decodeTime-t.burst[0].decodeTime > maxBurstDuration || t.burstBytes > maxBurstBytes
	if isTooLong || frame.arrived.Sub(t.gainedAt) >= probeWindow && t.waitCount >= probeWaitCount {
		dated = append(dated, t.endBurst(isTooLong && frame.isPiped)...)
	}
	return dated
}

// endBurst dates the held frames: up to now if they are live, or from now on if they are recorded.
func (t *timeline) endBurst(isRecorded bool) []Frame {
	if t.burst == nil {
		return nil
	}
	now := t.burst[len(t.burst)-1].arrived
	if t.isRecorded = isRecorded; isRecorded {
		t.origin = now.Add(-t.burst[0].decodeTime)
	}
	// A timestamp discontinuity within the burst must not date its first frames back without limit.
	t.origin = max(t.origin, t.burst[0].arrived.Add(-t.burst[0].decodeTime-maxBurstDuration))
	t.windowEnd, t.minLateness, t.pendingSlew = now.Add(driftWindow), 0, 0
	dated := make([]Frame, len(t.burst))
	for i, frame := range t.burst {
		dated[i] = t.stampFrame(frame)
	}
	t.burst, t.burstBytes, t.waitCount = nil, 0, 0
	return dated
}

func (t *timeline) stampFrame(frame timedFrame) Frame {
	interval := frame.decodeTime - t.previous.decodeTime
	captured := t.origin.Add(frame.decodeTime)
	switch {
	case !t.started, frame.isFirst && !t.isRecorded:
	case t.isRecorded && (frame.isFirst || interval < 0 || interval > maxRecordedTimestampJump):
		captured = t.previous.Captured.Add(t.interval)
	case t.isRecorded:
		t.interval = interval
	case interval < 0 || captured.Sub(frame.arrived) > maxLiveTimestampJump:
		captured = frame.arrived
	default:
		captured = captured.Add(t.correctDrift(frame.arrived, frame.arrived.Sub(captured), interval))
	}
	t.origin = captured.Add(-frame.decodeTime)
	if frame.Captured = captured; t.started {
		frame.Captured = max(captured, t.previous.Captured.Add(minFrameInterval))
	}
	t.previous, t.started = frame, true
	return frame.Frame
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

// emitFrames dates the queued frames and emits each one no earlier than its capture time.
func emitFrames(ctx context.Context, queue <-chan timedFrame, config Config) error {
	emit := func(frames []Frame) error {
		for _, frame := range frames {
			if err := wait.Sleep(ctx, frame.Captured.Sub(config.Now())); err != nil {
				return err
			}
			if err := config.Emit(frame); err != nil {
				return err
			}
		}
		return nil
	}
	var t timeline
	for frame := range queue {
		if err := emit(t.addFrame(frame)); err != nil {
			return err
		}
	}
	return emit(t.endBurst(true))
}
