package recording

import (
	"context"

	"example.com/fieldcam/internal/media"
)

// captureRecords is what a camera's event series says about its gaps.
type captureRecords struct {
	lost [media.SeriesCount][]media.TimeRange
	idle []media.TimeRange
	// estimated are those of lost whose times are estimates.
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
	var records captureRecords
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
	if loss, err := media.ParseLoss(frame.Payload); err == nil {
		r.lost[loss.Series] = append(r.lost[loss.Series], frame.DescribedTimes())
		if frame.Flags&media.FlagEstimatedTime != 0 {
			r.estimated = append(r.estimated, frame.DescribedTimes())
		}
	} else if _, err := media.ParseIdle(frame.Payload); err == nil {
		r.idle = append(r.idle, frame.DescribedTimes())
	}
}
