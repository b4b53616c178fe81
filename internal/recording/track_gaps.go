package recording

import (
	"context"
	"slices"
	"time"

	"example.com/fieldcam/internal/media"
)

// maxAudioPacketDuration is that of AAC at 8 kHz. A span ends at the capture time of its last packet, so
// the audio can last this much longer.
const maxAudioPacketDuration = 128 * time.Millisecond

// Gap is an interval in which one track has no saved frames. A gap of main video also stands for the
// positions, which share its series.
type Gap struct {
	Interval
	Track media.Track
}

// DescribeTracks returns the result of Timeline, and the gaps of the other requested series.
func (s *Service) DescribeTracks(
	ctx context.Context, camera media.CameraID, times media.TimeRange, series ...media.Series,
) (timeline []Interval, trackGaps []Gap, err error) {
	c, timeline, err := s.fetchTimeline(ctx, camera, times, series...)
	if err != nil {
		return nil, nil, err
	}
	return timeline, c.listTrackGaps(times, series), nil
}

// listTrackGaps returns the gaps of the requested series other than the primary one, by series and then by time.
func (c *coverage) listTrackGaps(times media.TimeRange, requested []media.Series) (gaps []Gap) {
	selected, primary := selectSeries(requested)
	for series := primary + 1; series < media.SeriesCount; series++ {
		if !selected.Contains(series) {
			continue
		}
		for _, interval := range c.buildTimeline(times, series) {
			if c.isTrackGap(series, interval) {
				gaps = append(gaps, Gap{interval, series.FirstTrack()})
			}
		}
	}
	return gaps
}

// isTrackGap reports whether frames are or may be missing in an interval of an optional series. Audio is
// expected at all times from a camera that has recorded any. The other series have frames only at times.
func (c *coverage) isTrackGap(series media.Series, interval Interval) bool {
	sequences := series.Sequences()
	isExpected := series.IsContinuous() &&
		len(c.readable.Overlapping(sequences))+len(c.missing.Overlapping(sequences))+len(c.records.lost[series]) > 0
	switch interval.State {
	case StateSaved, StateLowRate:
		return false
	case StateNotUploaded, StateExpired, StateNeverConnected:
		return isExpected
	case StateNeverCaptured, StateUnknown:
		return isExpected && (interval.End.Sub(interval.Start) > maxAudioPacketDuration ||
			slices.ContainsFunc(classifySpans(c.readable.Overlapping(sequences), nil).holes, interval.Overlaps))
	case StateUnavailable:
		return series.IsContinuous() || slices.ContainsFunc(listSpanTimes(c.missing, series), interval.Overlaps)
	case StateLost:
	}
	return true
}

// hasInterval reports whether timeline, or a gap of another requested series, meets condition.
func (c *coverage) hasInterval(times media.TimeRange, timeline []Interval, requested []media.Series, condition func(Interval) bool) bool {
	return slices.ContainsFunc(timeline, condition) ||
		slices.ContainsFunc(c.listTrackGaps(times, requested), func(gap Gap) bool { return condition(gap.Interval) })
}
