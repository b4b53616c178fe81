package media

import "fmt"

const (
	lossFormat = "loss:%d %d %d %d"
	idleFormat = "idle:%d %d"
)

// Loss is the payload of a TrackEvent frame that reports frames that were captured and will never be
// uploaded. The frame's capture time is Times.End-1, and a correction of it moves Times.
type Loss struct {
	Series     Series
	Times      TimeRange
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

// Idle is the payload of a TrackEvent frame that proves that a spool's agent captured no main video within
// Times. It is dated like a Loss.
type Idle struct{ Times TimeRange }

// Encode returns the payload of i.
func (i Idle) Encode() []byte { return fmt.Appendf(nil, idleFormat, i.Times.Start, i.Times.End) }

// ParseIdle decodes the result of Idle.Encode.
func ParseIdle(payload []byte) (i Idle, err error) {
	if _, err = fmt.Sscanf(string(payload), idleFormat, &i.Times.Start, &i.Times.End); err != nil || !isValidGap(i.Times) {
		return Idle{}, fmt.Errorf("payload %.60q is not an idle record", payload)
	}
	return i, nil
}

// DescribedTimes returns the range that a Loss or Idle event reports, and the capture time of any other frame.
func (f *Frame) DescribedTimes() TimeRange {
	stated := TimeRange{End: 1}
	if f.Track == TrackEvent {
		if loss, err := ParseLoss(f.Payload); err == nil {
			stated = loss.Times
		} else if idle, err := ParseIdle(f.Payload); err == nil {
			stated = idle.Times
		}
	}
	return TimeRange{Start: f.CaptureTime + 1 - (stated.End - stated.Start), End: f.CaptureTime + 1}
}

func isValidGap(times TimeRange) bool {
	return times.Start < times.End && times.Start.HasTextForm() && times.End.HasTextForm()
}
