// Package continuity finds the jumps in sequence across which a recording stays decodable: those of a new
// incarnation within a GOP, and those that omit only positions or pictures that no other refers to.
//
// It imports only media and its video packages, and starts no goroutine.
package continuity

import (
	"time"

	"example.com/fieldcam/internal/media"
	"example.com/fieldcam/internal/media/nal"
	"example.com/fieldcam/internal/media/video"
)

// frame_num and order counts wrap and restart, so they can match by chance after a long gap. They are trusted only across a step
// in capture time of up to minStepLimit, or 1.5 times the previous step or the mean of the previous two.
// See journal/export.md.
const minStepLimit = 100 * time.Millisecond

// Marker follows the frames of one replay. The zero value has seen none.
type Marker struct {
	// references follows the pictures of codec. It is nil before the first.
	references   nal.Tracker
	codec        media.VideoCodec
	nextSequence media.Sequence
	// hasOmission is set if SelectFrame has rejected a frame since the previous video frame.
	hasOmission bool
	// hasJump is set if the sequence has jumped since the previous video frame, which the other fields describe.
	hasJump     bool
	run         media.RunID
	captureTime media.Timestamp
	// step is the latest difference between the capture times of two frames with no jump, and earlierStep the one before it.
	step, earlierStep time.Duration
}

// MarkFrame takes the next frame in sequence order and sets or clears its FlagContinuous. It reports whether
// frame is a video frame that needs nothing from between the previous video frame and itself.
func (m *Marker) MarkFrame(frame *media.Frame) (isContinuous bool) {
	frame.Flags &^= media.FlagContinuous
	m.hasJump, m.nextSequence = m.hasJump || frame.Sequence != m.nextSequence, frame.Sequence+1
	if !frame.Track.IsVideo() {
		return false
	}
	if m.references == nil || m.codec != frame.VideoCodec() {
		m.references, m.codec = video.GetSyntax(frame.VideoCodec()).NewTracker(), frame.VideoCodec()
	}
	isConsecutive, step := m.references.AddPicture(nal.SplitPayload(frame.Payload)) == nal.ContinuityIntact, frame.CaptureTime.Sub(m.captureTime)
	if !m.hasJump {
		isContinuous, m.step, m.earlierStep = true, step, m.step
	} else if isConsecutive && frame.Run == m.run && step >= 0 && step <= m.getStepLimit() && !m.mayOmitIDRPicture(step) {
		isContinuous = true
	}
	if isContinuous && (m.hasJump || m.hasOmission) {
		frame.Flags |= media.FlagContinuous
	}
	m.hasJump, m.hasOmission, m.run, m.captureTime = false, false, frame.Run, frame.CaptureTime
	return isContinuous
}

// getStepLimit includes the mean, in which the long step before a late frame cancels the short one after it.
func (m *Marker) getStepLimit() time.Duration {
	return max(minStepLimit, max(m.step, (m.step+m.earlierStep)/2)*3/2)
}

// SelectFrame marks frame like MarkFrame, and returns false for a position or event that starts at or after end. Such a frame
// can precede requested ones in sequence, so the next video frame gets FlagContinuous for the jump.
func (m *Marker) SelectFrame(frame *media.Frame, end media.Timestamp) bool {
	m.MarkFrame(frame)
	isSelected := frame.Track.IsVideo() || frame.DescribedTimes().Start < end
	m.hasOmission = m.hasOmission || !isSelected
	return isSelected
}

// mayOmitIDRPicture reports whether step is long enough for the counters to have restarted at a missing IDR
// picture and reached their latest values, which takes as many missing frames.
func (m *Marker) mayOmitIDRPicture(step time.Duration) bool {
	count := m.references.CountSinceIDR()
	return count > 0 && m.step > 0 && step > m.step*time.Duration(count)+m.step/2
}
