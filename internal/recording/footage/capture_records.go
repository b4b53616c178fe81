package footage

import (
	"example.com/fieldcam/internal/media"
)

// CaptureRecords is what a camera's event series says about its gaps.
type CaptureRecords struct {
	lost [media.SeriesCount][]media.TimeRange
	// Pauses is indexed by the incarnation of the frames on either side.
	Pauses map[media.Incarnation][]media.TimeRange
	// estimated are those of lost and pauses whose times are estimates.
	estimated []media.TimeRange
}

// AddEvent takes a frame of the event series, and ignores it unless it reports a loss or a pause.
func (r *CaptureRecords) AddEvent(frame *media.Frame) {
	if loss, err := media.ParseLoss(frame.Payload); err == nil && loss.FrameCount > 0 {
		r.lost[loss.Series] = append(r.lost[loss.Series], frame.DescribedTimes())
	} else if pause, err := media.ParsePause(frame.Payload); err == nil {
		incarnation := frame.Sequence.Incarnation().WithSeries(pause.Series)
		r.Pauses[incarnation] = append(r.Pauses[incarnation], frame.DescribedTimes())
	} else {
		return
	}
	if frame.Flags&media.FlagEstimatedTime != 0 {
		r.estimated = append(r.estimated, frame.DescribedTimes())
	}
}

func (r *CaptureRecords) listPauses(series media.Series) (ranges []media.TimeRange) {
	for incarnation, pauses := range r.Pauses {
		if incarnation.Series() == series {
			ranges = append(ranges, pauses...)
		}
	}
	return ranges
}
