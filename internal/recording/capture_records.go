package recording

import (
	"context"

	"example.com/fieldcam/internal/media"
)

// captureRecords is what a camera's event series says about its gaps.
type captureRecords struct {
	lost [media.SeriesCount][]media.TimeRange
	// pauses is indexed by the incarnation of the frames on either side.
	pauses map[media.Incarnation][]media.TimeRange
	// estimated are those of lost and pauses whose times are estimates.
	estimated []media.TimeRange
}

// readCaptureRecords returns the records that concern times.
func (s *Service) readCaptureRecords(ctx context.Context, c *coverage, times media.TimeRange) (captureRecords, error) {
	// A record is dated at the end of its range.
	searched := times
	for _, described := range listSpanTimes(c.readable, media.SeriesEvent) {
		if described.Overlaps(times) {
			searched.End = max(searched.End, described.End)
		}
	}
	records := captureRecords{pauses: map[media.Incarnation][]media.TimeRange{}}
	r := replay{service: s, camera: c.camera, series: media.SeriesEvent, coverage: c, hasStarted: true}
	for item, err := range r.readRanges(ctx, []media.TimeRange{searched}) {
		if err != nil {
			return records, err
		}
		records.addEvent(&item.Frame)
	}
	return records, nil
}

func (r *captureRecords) addEvent(frame *media.Frame) {
	if loss, err := media.ParseLoss(frame.Payload); err == nil && loss.FrameCount > 0 {
		r.lost[loss.Series] = append(r.lost[loss.Series], frame.DescribedTimes())
	} else if pause, err := media.ParsePause(frame.Payload); err == nil {
		incarnation := frame.Sequence.Incarnation().WithSeries(pause.Series)
		r.pauses[incarnation] = append(r.pauses[incarnation], frame.DescribedTimes())
	} else {
		return
	}
	if frame.Flags&media.FlagEstimatedTime != 0 {
		r.estimated = append(r.estimated, frame.DescribedTimes())
	}
}

func (r *captureRecords) listPauses(series media.Series) (ranges []media.TimeRange) {
	for incarnation, pauses := range r.pauses {
		if incarnation.Series() == series {
			ranges = append(ranges, pauses...)
		}
	}
	return ranges
}
