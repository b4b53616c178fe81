package source

import (
	"math"
	"time"

	"example.com/fieldcam/internal/media"
)

const (
	// A timestamp that jumps further ahead than this is a discontinuity.
	maxLiveTimestampJump     = time.Second
	maxRecordedTimestampJump = time.Minute
	minFrameInterval         = 100 * time.Microsecond
	// slewDivisor limits a correction for clock drift to that fraction of a frame interval.
	slewDivisor = 10
	// If every frame of a driftWindow is later than driftTolerance, the source's clock is slow.
	driftWindow    = 2 * time.Second
	driftTolerance = 50 * time.Millisecond
	// A frame that is later than stallTolerance was delayed, or follows a pause that its timestamp omits.
	stallTolerance = 500 * time.Millisecond
	// maxCorrectionStep limits how much of timeline.rateError one frame interval absorbs, so that it does not become a pause.
	maxCorrectionStep = stallTolerance / 2
	// rateConfirmationPeriod is how long a slow rate that was measured in fewer than maxRateWindows may be a growing link delay.
	rateConfirmationPeriod = maxRateWindows * rateWindow
	// maxHeldBytes limits the frames of one track that wait for their capture time to be decided.
	maxHeldBytes = 32 << 20
	// frameOverhead is the memory that a held frame takes besides its payload.
	frameOverhead = 256
)

// timeline maps the timestamps of one track to capture instants. It keeps the intervals that the encoder
// gave, so that arrival jitter does not reach the recording, and follows the drift of its clock.
//
// An arrival time is only an upper bound of a capture time. It sets the origin only while frames arrive at the
// real-time rate. Until then they are held, in burst or late, and those that cannot wait get estimated times.
type timeline struct {
	// isRecorded is set while frames are paced by their timestamps.
	isRecorded bool
	// pacedAge is the Frame.ExtraAge of a paced pipe, which may be a live source with a backlog, and while mayBeBacklog is set.
	pacedAge time.Duration
	// mayBeBacklog is set while a source has been faster than real time since its start. A fast clock looks the same.
	mayBeBacklog bool
	// previous is the latest dated frame, and position its capture time before that was made to rise.
	previous *timedFrame
	position media.Instant
	interval time.Duration
	// restartAt is the earliest time at which a looped recording starts again.
	restartAt media.Instant
	clockRate clockRateEstimator
	// rateError is how far capture times still lag position because of the time before a slow clock was detected.
	rateError time.Duration
	// unconfirmedRate is nil except during rateConfirmationPeriod.
	unconfirmedRate *unconfirmedRate

	burst burst
	late  lateFrames

	windowEnd   media.Instant
	minLateness time.Duration
	pendingSlew time.Duration
}

// unconfirmedRate is a slow clock rate that may instead be a growing delay of the source's link.
type unconfirmedRate struct {
	confirmedAt media.Instant
	// shift is how far capture times have gained on the timestamps since the detection. It is their error if the clock is correct.
	shift time.Duration
}

// heldFrames are consecutive frames that are not dated yet.
type heldFrames struct {
	frames    []heldFrame
	byteCount int
}

type heldFrame struct {
	*timedFrame
	// elapsed is the source's time without discontinuities: in a burst since its first frame, otherwise since timeline.previous.
	elapsed time.Duration
}

func (h *heldFrames) addFrame(frame *timedFrame, elapsed time.Duration) {
	h.frames = append(h.frames, heldFrame{frame, elapsed})
	h.byteCount += len(frame.Payload) + frameOverhead
}

// addFrame dates frame now or during a later call. The capture time may be in the future.
func (t *timeline) addFrame(frame *timedFrame) {
	if frame.isFirst {
		t.flushFrames(false)
		t.isRecorded, t.clockRate, frame.FollowsLoss = frame.isRecorded, clockRateEstimator{}, false
		t.rateError, t.unconfirmedRate = 0, nil
	}
	// A pipe drops no data. Counters that jump at a keyframe are those of a new encoder process, or of a relay that lost input.
	if frame.FollowsLoss && frame.isPiped && frame.Keyframe {
		frame.FollowsLoss, frame.MayFollowLoss = false, true
	}
	switch {
	case t.isRecorded && (frame.isRecorded || frame.arrived.Sub(t.position) <= t.interval+stallTolerance):
		t.dateRecordedFrame(frame, frame.arrived)
	case t.isRecorded || frame.isFirst || t.burst.frames != nil: // A paced pipe that has no data ahead may be live.
		t.isRecorded = false
		t.extendBurst(frame)
	default:
		t.dateLiveFrame(frame)
	}
}

func (t *timeline) hasHeldFrames() bool { return len(t.burst.frames)+len(t.late.frames) > 0 }

// flushFrames dates all held frames because the input is silent, or has ended for good.
func (t *timeline) flushFrames(hasEnded bool) {
	t.releaseLateFrames(len(t.late.frames), true)
	if t.burst.frames == nil {
		return
	}
	t.clockRate = clockRateEstimator{} // The speed of a transfer is not the rate of a clock.
	// A pipe that ends within a burst, or gives more video than time has passed, carried a recording.
	isTooLong := t.previous != nil && t.position.Sub(t.findBurstOrigin()) > stallTolerance
	if t.pacedAge = 0; !hasEnded { // Live video may follow, and wait behind the burst.
		t.pacedAge = max(t.burst.frames[len(t.burst.frames)-1].elapsed, burstTimeout)
	}
	t.abandonBurst(t.burst.frames[0].isPiped && (hasEnded || isTooLong))
}

func (t *timeline) dateRecordedFrame(frame *timedFrame, now media.Instant) {
	frame.IsTimeEstimated, frame.ExtraAge = !frame.isRecorded, t.pacedAge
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
	t.closeLateWindow(frame.arrived)
	last := heldFrame{timedFrame: t.previous}
	if count := len(t.late.frames); count > 0 {
		last = t.late.frames[count-1]
	}
	sourceInterval, waited := frame.decodeTime-last.decodeTime, frame.arrived.Sub(last.arrived)
	interval := t.clockRate.scaleInterval(sourceInterval)
	captured := t.position.Add(last.elapsed + interval)
	lateness := frame.arrived.Sub(captured)
	// The timestamps would give a pause, but the arrival times show none.
	isFalsePause := min(interval, -lateness) > stallTolerance && waited < stallTolerance && !frame.FollowsLoss && !frame.MayFollowLoss
	isDiscontinuous := interval < 0 || -lateness > maxLiveTimestampJump || isFalsePause
	isCatchingUp := len(t.late.frames) > 0 && t.late.isCatchingUp // Such frames say nothing about the clock's rate.
	t.rateError -= min(t.rateError, max(interval, 0), maxCorrectionStep)
	switch {
	case isDiscontinuous || !isCatchingUp && t.clockRate.addInterval(sourceInterval, waited):
		mayBeBuffered := isDiscontinuous && (frame.isPiped || frame.arrived.Sub(t.position) > stallTolerance)
		t.releaseLateFrames(len(t.late.frames), true)
		if isDiscontinuous {
			frame.FollowsLoss, frame.MayFollowLoss, t.rateError = false, false, 0
		} else {
			t.rateError = max(frame.arrived.Sub(t.previous.Captured)-waited, 0)
			if t.unconfirmedRate == nil && t.clockRate.ratio > 1 && len(t.clockRate.ratios) < maxRateWindows {
				t.unconfirmedRate = &unconfirmedRate{confirmedAt: frame.arrived.Add(rateConfirmationPeriod)}
			}
		}
		if t.minLateness, t.pendingSlew = 0, 0; mayBeBuffered {
			t.extendBurst(frame)
		} else {
			t.setLiveCaptureTime(frame, frame.arrived)
		}
	case lateness > stallTolerance:
		t.holdLateFrame(frame, last.elapsed+interval)
	default:
		t.releaseLateFrames(len(t.late.frames), false) // The input has caught up, so they were only delayed.
		t.setLiveCaptureTime(frame, captured.Add(t.correctDrift(frame.arrived, lateness, interval)))
	}
}

func (t *timeline) setLiveCaptureTime(frame *timedFrame, captured media.Instant) {
	previous := t.previous
	t.setCaptureTime(frame, captured)
	if offset := t.clockRate.scaleInterval(frame.PresentationOffset); offset.Abs() <= frame.maxOffset {
		frame.PresentationOffset = offset
	}
	if excess := frame.Captured.Sub(min(captured, frame.arrived)); excess > probeTolerance {
		frame.ExtraAge = excess
	}
	if t.mayBeBacklog = t.mayBeBacklog && t.clockRate.ratio != 0 && t.clockRate.ratio < 1; t.mayBeBacklog {
		frame.IsTimeEstimated, frame.ExtraAge = true, frame.ExtraAge+t.pacedAge
	}
	t.markUnconfirmedShift(frame, previous)
}

// markUnconfirmedShift marks frame as estimated if an unconfirmed rate has moved its capture time. It changes no capture time.
func (t *timeline) markUnconfirmedShift(frame, previous *timedFrame) {
	rate := t.unconfirmedRate
	if rate == nil || frame.arrived >= rate.confirmedAt {
		t.unconfirmedRate = nil
		return
	}
	rate.shift = max(0, rate.shift+frame.Captured.Sub(previous.Captured)-max(frame.decodeTime-previous.decodeTime, 0))
	if rate.shift > driftTolerance {
		frame.IsTimeEstimated, frame.ExtraAge = true, max(frame.ExtraAge, rate.shift)
	}
}

func (t *timeline) setCaptureTime(frame *timedFrame, captured media.Instant) {
	if frame.Captured = captured; t.previous != nil {
		frame.Captured = max(captured.Add(-t.rateError), t.previous.Captured.Add(minFrameInterval))
	}
	if t.rateError > stallTolerance {
		frame.IsTimeEstimated, frame.Uncertainty = true, t.rateError
	}
	frame.setOffsetLimit(t.previous)
	frame.isDated = true
	t.previous, t.position = frame, captured
}

// correctDrift returns how far to move the origin at a frame that arrived lateness after its time.
func (t *timeline) correctDrift(now media.Instant, lateness, interval time.Duration) time.Duration {
	t.minLateness = min(t.minLateness, lateness)
	if now >= t.windowEnd {
		if t.minLateness > driftTolerance {
			t.pendingSlew = t.minLateness
		}
		t.windowEnd, t.minLateness = now.Add(driftWindow), math.MaxInt64
	}
	if lateness < 0 {
		t.pendingSlew = 0
		return max(lateness, -interval/slewDivisor)
	}
	slew := min(t.pendingSlew, interval/slewDivisor, lateness)
	t.pendingSlew -= slew
	return slew
}
