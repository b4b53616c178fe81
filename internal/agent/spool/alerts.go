package spool

import (
	"cmp"
	"slices"
	"time"

	"example.com/fieldcam/internal/media"
)

const (
	// AlertLeadDuration is the footage before an alert that is uploaded with it.
	AlertLeadDuration = 2 * time.Minute
	// maxAlertTrailDuration limits the footage from an alert until the cluster has it, from when the camera is watched.
	maxAlertTrailDuration = 10 * time.Minute
	// maxAlertMarks is per run. Further alerts extend the last period.
	maxAlertMarks = 8
)

// alertMark is a period around alerts whose footage is not known to be uploaded.
type alertMark struct {
	First spooledTime `cbor:"1,keyasint"`
	Last  spooledTime `cbor:"2,keyasint"`
	// DeliveredAt is the cluster time at which the alerts were acknowledged, or zero.
	DeliveredAt media.Timestamp `cbor:"3,keyasint,omitempty"`
}

func (r *run) getAlertPeriod(mark alertMark) media.TimeRange {
	last := r.correctTime(mark.Last)
	limit := last.Add(maxAlertTrailDuration)
	return media.TimeRange{Start: r.correctTime(mark.First).Add(-AlertLeadDuration), End: min(max(cmp.Or(mark.DeliveredAt, limit), last), limit)}
}

// MarkAlert adds the period around an alert of the current run to ListAlertPeriods, for this run and later ones.
func (s *Spool) MarkAlert(alert *media.Frame) {
	r, captured := s.current, newSpooledTime(alert)
	if last := len(r.AlertMarks) - 1; last == maxAlertMarks-1 ||
		last >= 0 && r.correctTime(captured).Sub(r.correctTime(r.AlertMarks[last].Last)) < AlertLeadDuration {
		r.AlertMarks[last].Last, r.AlertMarks[last].DeliveredAt = captured, 0
	} else {
		r.AlertMarks = append(r.AlertMarks, alertMark{First: captured, Last: captured})
	}
	s.stateDirty = true
}

// EndAlertPeriods ends the open periods at the cluster time now, if no event is left to send, and reports whether there was one.
func (s *Spool) EndAlertPeriods(now media.Timestamp) (hasChanged bool) {
	for _, r := range s.state.Runs {
		for index := range r.AlertMarks {
			if mark := &r.AlertMarks[index]; mark.DeliveredAt == 0 && len(s.Sendable().Intersect(media.SeriesEvent.Sequences())) == 0 {
				mark.DeliveredAt, s.stateDirty, hasChanged = now, true, true
			}
		}
	}
	return hasChanged
}

// ListAlertPeriods returns the capture times around the marked alerts, newest first.
func (s *Spool) ListAlertPeriods() (periods []media.TimeRange) {
	for _, r := range slices.Backward(s.state.Runs) {
		for _, mark := range slices.Backward(r.AlertMarks) {
			periods = append(periods, r.getAlertPeriod(mark))
		}
	}
	return periods
}

// ForgetAlertPeriod removes a result of ListAlertPeriods.
func (s *Spool) ForgetAlertPeriod(period media.TimeRange) {
	for _, r := range s.state.Runs {
		r.AlertMarks = slices.DeleteFunc(r.AlertMarks, func(mark alertMark) bool { return r.getAlertPeriod(mark) == period })
	}
	s.stateDirty = true
}
