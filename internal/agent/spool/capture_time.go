package spool

import (
	"cmp"
	"math"
	"slices"
	"time"

	"example.com/fieldcam/internal/media"
)

// UnboundedUncertainty marks a capture time that is only a bound, because the camera's clock
// was found to be wrong. It is the largest uncertainty that a frame can carry.
const UnboundedUncertainty = math.MaxUint32 * time.Millisecond

// maxClockDisagreement is how far GPS time or a correct wall clock may be from cluster time.
const maxClockDisagreement = 5 * time.Second

// TimeCorrection dates again the frames that a run spooled with FlagEstimatedTime.
type TimeCorrection struct {
	// Offset is added to their capture times.
	Offset time.Duration `cbor:"1,keyasint"`
	// Uncertainty replaces theirs unless it is zero.
	Uncertainty time.Duration `cbor:"2,keyasint"`
	// Measured means that Offset was measured against cluster time, and clears FlagEstimatedTime.
	Measured bool `cbor:"3,keyasint"`
	// FromWallClock means that Offset comes from the device's own clock.
	FromWallClock bool `cbor:"4,keyasint,omitempty"`
}

// FlagEstimatedBySource marks a frame whose time is an estimate whatever the clock's correction. It exists only in
// the spool: Read and Resolve replace it with media.FlagEstimatedTime.
const FlagEstimatedBySource media.Flags = 1 << 7

func (c *TimeCorrection) apply(frame *media.Frame) {
	uncertainty := frame.TimeUncertainty
	if c != nil && frame.Flags&media.FlagEstimatedTime != 0 {
		frame.CaptureTime, frame.TimeUncertainty = frame.CaptureTime.Add(c.Offset), cmp.Or(c.Uncertainty, uncertainty)
		if c.Measured {
			frame.Flags &^= media.FlagEstimatedTime
		}
	}
	if frame.Flags&FlagEstimatedBySource != 0 {
		frame.Flags = frame.Flags&^FlagEstimatedBySource | media.FlagEstimatedTime
		frame.TimeUncertainty = max(frame.TimeUncertainty, uncertainty)
	}
}

// spooledTime is a capture time before its run's correction.
type spooledTime struct {
	Time      media.Timestamp `cbor:"1,keyasint"`
	Estimated bool            `cbor:"2,keyasint"`
}

func newSpooledTime(frame *media.Frame) spooledTime {
	return spooledTime{frame.CaptureTime, frame.Flags&media.FlagEstimatedTime != 0}
}

func (r *run) correctTime(spooled spooledTime) media.Timestamp {
	if spooled.Estimated && r.Correction != nil {
		return spooled.Time.Add(r.Correction.Offset)
	}
	return spooled.Time
}

// hasOnlyWallClock reports whether neither the cluster nor GPS has dated the run.
func (r *run) hasOnlyWallClock() bool {
	return r.Correction == nil || r.Correction.FromWallClock || !r.Correction.Measured && r.Correction.Uncertainty == 0
}

// CorrectTime sets the correction of the current run, from cluster time or GPS time.
func (s *Spool) CorrectTime(correction TimeCorrection) {
	if correction.Uncertainty != 0 {
		correction.Uncertainty += s.config.SourceDelay
	}
	s.current.Correction = &correction
	s.stateDirty = true
}

// CorrectEarlierRuns fixes the estimated times of the preceding runs that had neither cluster time
// nor GPS time. Each moves by offset, or by less where it would otherwise end after its successor
// starts. currentStart is when the current run started, in cluster time, and bounds the end of all earlier runs.
// A correction that ends a run after currentStart and its uncertainty is wrong, and is discarded.
func (s *Spool) CorrectEarlierRuns(offset time.Duration, currentStart media.Timestamp, uncertainty time.Duration) {
	earlierRuns, limit := s.state.Runs[:len(s.state.Runs)-1], currentStart
	for _, r := range earlierRuns {
		if r.EndedBefore == 0 {
			r.EndedBefore, s.stateDirty = currentStart, true
		}
	}
	for _, r := range slices.Backward(earlierRuns) {
		main := &r.Logs[media.SeriesMain]
		if main.FrameCount == 0 {
			continue
		}
		if c := r.Correction; c != nil && !c.Measured && r.correctTime(main.EndTime).Sub(r.EndedBefore) > uncertainty+maxClockDisagreement {
			r.Correction = nil
		}
		if r.Correction == nil && main.EndTime.Estimated {
			r.Correction = &TimeCorrection{Offset: min(offset, limit.Sub(main.EndTime.Time)), FromWallClock: true}
			if shift := offset - r.Correction.Offset; shift > uncertainty+maxClockDisagreement {
				r.Correction.Uncertainty = UnboundedUncertainty
			}
			s.stateDirty = true
		}
		limit = r.correctTime(main.StartTime)
	}
}

// LatestCaptureTime returns the capture time of the newest frame of earlier runs, or zero.
func (s *Spool) LatestCaptureTime() media.Timestamp {
	if len(s.state.Runs) < 2 {
		return 0
	}
	previous := s.state.Runs[len(s.state.Runs)-2]
	return previous.correctTime(previous.Logs[media.SeriesMain].EndTime)
}

// PendingTimes returns at most limit ranges that cover the capture times of the main series' pending frames, and
// of its losses whose reports are not acknowledged.
func (s *Spool) PendingTimes(limit int) []media.TimeRange {
	var ranges []media.TimeRange
	addRange := func(next media.TimeRange) {
		if last := len(ranges) - 1; last >= 0 && (len(ranges) == limit || ranges[last].Overlaps(next)) {
			ranges[last] = media.TimeRange{Start: min(ranges[last].Start, next.Start), End: max(ranges[last].End, next.End)}
		} else {
			ranges = append(ranges, next)
		}
	}
	for _, r := range s.state.Runs {
		l := &r.Logs[media.SeriesMain]
		for _, indexes := range l.pending {
			start, _ := s.findTimeBounds(l, uint32(indexes.Start))
			_, end := s.findTimeBounds(l, uint32(indexes.End-1))
			addRange(media.TimeRange{Start: r.correctTime(start), End: r.correctTime(end) + 1})
		}
		for i := range l.Gaps {
			addRange(r.correctGap(&l.Gaps[i]))
		}
		if l.unscanned {
			addRange(media.TimeRange{Start: r.correctTime(l.StartTime), End: max(r.correctTime(l.EndTime), r.EndedBefore) + 1})
		}
	}
	return ranges
}

// findTimeBounds returns times that enclose a pending frame's, without reading the disk.
func (s *Spool) findTimeBounds(l *frameLog, index uint32) (start, end spooledTime) {
	if holder := l.findSegment(index); holder != nil {
		return holder.startTime, holder.endTime
	}
	record, _ := findRecord(s.writers[l.series].queued, index)
	return newSpooledTime(&record.Frame), newSpooledTime(&record.Frame)
}
