package media

import (
	"fmt"
	"time"
)

// MaxFrameInterval is the longest step in capture time between two frames of a source that has not paused.
const MaxFrameInterval = 2 * time.Second

const (
	lossFormat  = "loss:%d %d %d %d"
	pauseFormat = "pause:%d %d %d"
)

// Loss is the payload of a TrackEvent frame that reports frames that were captured and will never be
// uploaded. The frame's capture time is Times.End-1, and a correction of it moves Times.
type Loss struct {
	Series Series
	Times  TimeRange
	// FrameCount is zero where an agent of spool format version 2 only presumed a loss.
	FrameCount uint32
}

// Encode returns the payload of l.
func (l Loss) Encode() []byte {
	return fmt.Appendf(nil, lossFormat, l.Series, l.Times.Start, l.Times.End, l.FrameCount)
}

// ParseLoss decodes the result of Loss.Encode.
func ParseLoss(payload []byte) (l Loss, err error) {
	_, err = fmt.Sscanf(string(payload), lossFormat, &l.Series, &l.Times.Start, &l.Times.End, &l.FrameCount)
	if err != nil || l.Series >= SeriesCount || !isValidGap(l.Times) {
		return Loss{}, fmt.Errorf("payload %.60q is not a loss record", payload)
	}
	return l, nil
}

// Pause is the payload of a TrackEvent frame that reports the time between two consecutive pictures or audio frames of
// its own run. It is dated like a Loss.
//
// Stored events may also have the payload "idle:START END" for the time between two runs. It is ignored: a run on
// an unwritable disk may have captured within it and left no trace.
type Pause struct {
	Series Series
	Times  TimeRange
}

// Encode returns the payload of p.
func (p Pause) Encode() []byte {
	return fmt.Appendf(nil, pauseFormat, p.Series, p.Times.Start, p.Times.End)
}

// ParsePause decodes the result of Pause.Encode.
func ParsePause(payload []byte) (p Pause, err error) {
	_, err = fmt.Sscanf(string(payload), pauseFormat, &p.Series, &p.Times.Start, &p.Times.End)
	if err != nil || p.Series >= SeriesCount || !isValidGap(p.Times) {
		return Pause{}, fmt.Errorf("payload %.60q is not a pause record", payload)
	}
	return p, nil
}

// DescribedTimes returns the range that a Loss or Pause event reports, and the capture time of any other frame.
func (f *Frame) DescribedTimes() TimeRange {
	stated := TimeRange{End: 1}
	if f.Track == TrackEvent {
		if loss, err := ParseLoss(f.Payload); err == nil {
			stated = loss.Times
		} else if pause, err := ParsePause(f.Payload); err == nil {
			stated = pause.Times
		}
	}
	return TimeRange{Start: f.CaptureTime + 1 - (stated.End - stated.Start), End: f.CaptureTime + 1}
}

func isValidGap(times TimeRange) bool {
	return times.Start < times.End && times.Start.HasTextForm() && times.End.HasTextForm()
}
