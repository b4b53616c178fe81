package recording

import (
	"context"
	"math"

	"example.com/fieldcam/internal/media"
	"example.com/fieldcam/internal/store"
)

// captureRecords is what a camera's event series says about its gaps.
type captureRecords struct {
	lost [media.SeriesCount][]media.TimeRange
	idle []media.TimeRange
	// estimated are those of lost whose times are estimates.
	estimated []media.TimeRange
}

// readCaptureRecords returns the records that can concern times. Each is dated at the end of its range,
// so it precedes the next stored frame.
func (s *Service) readCaptureRecords(ctx context.Context, c *coverage, times media.TimeRange, series media.Series) (captureRecords, error) {
	searched := media.TimeRange{Start: times.Start, End: math.MaxInt64}
	for _, stored := range listSpanTimes(c.readable, series) {
		if stored.End >= times.End {
			searched.End = min(searched.End, max(stored.Start, times.End).Add(store.MaxFrameInterval))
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
	// A later correction of the run's clock changes the frame's capture time, and not its payload.
	correctTimes := func(stated media.TimeRange) media.TimeRange {
		end := frame.CaptureTime + 1
		return media.TimeRange{Start: end.Add(stated.Start.Sub(stated.End)), End: end}
	}
	if loss, err := media.ParseLoss(frame.Payload); err == nil {
		r.lost[loss.Series] = append(r.lost[loss.Series], correctTimes(loss.Times))
		if frame.Flags&media.FlagEstimatedTime != 0 {
			r.estimated = append(r.estimated, correctTimes(loss.Times))
		}
	} else if idle, err := media.ParseIdle(frame.Payload); err == nil {
		r.idle = append(r.idle, correctTimes(idle.Times))
	}
}
