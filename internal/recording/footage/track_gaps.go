package footage

import (
	"slices"
	"time"

	"example.com/fieldcam/internal/media"
)

// maxAudioPacketDuration is that of AAC at 8 kHz. A span ends at the capture time of its last packet, so
// the audio can last this much longer.
const maxAudioPacketDuration = 128 * time.Millisecond

// ListTrackGaps returns the gaps of the requested series other than the primary one, by series and then by time.
func (e *Evidence) ListTrackGaps(times media.TimeRange, requested []media.Series) (gaps []Gap) {
	selected, primary := SelectSeries(requested)
	for series := primary + 1; series < media.SeriesCount; series++ {
		if !selected.Contains(series) {
			continue
		}
		for _, interval := range e.BuildTimeline(times, series) {
			if e.IsTrackGap(series, interval) {
				gaps = append(gaps, Gap{interval, series.FirstTrack()})
			}
		}
	}
	return gaps
}

// IsTrackGap reports whether frames are or may be missing in an interval of an optional series. Audio is
// expected at all times from a camera that has recorded any. The other series have frames only at times.
func (e *Evidence) IsTrackGap(series media.Series, interval Interval) bool {
	sequences := series.Sequences()
	isExpected := series.IsContinuous() &&
		len(e.Readable.Overlapping(sequences))+len(e.Missing.Overlapping(sequences))+len(e.Records.lost[series]) > 0
	switch interval.State {
	case StateSaved, StateLowRate:
		return false
	case StateNotUploaded, StateExpired, StateNeverConnected:
		return isExpected
	case StateNeverCaptured, StateUnknown:
		return isExpected && (interval.End.Sub(interval.Start) > maxAudioPacketDuration ||
			slices.ContainsFunc(ClassifySpans(e.Readable.Overlapping(sequences), nil).Holes, interval.Overlaps))
	case StateUnavailable:
		return series.IsContinuous() || slices.ContainsFunc(ListSpanTimes(e.Missing, series), interval.Overlaps)
	case StateLost:
	}
	return true
}

// HasInterval reports whether timeline, or a gap of another requested series, meets condition.
func (e *Evidence) HasInterval(times media.TimeRange, timeline []Interval, requested []media.Series, condition func(Interval) bool) bool {
	return slices.ContainsFunc(timeline, condition) ||
		slices.ContainsFunc(e.ListTrackGaps(times, requested), func(gap Gap) bool { return condition(gap.Interval) })
}
