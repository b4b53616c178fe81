package recording

import (
	"cmp"
	"context"
	"slices"
	"time"

	"example.com/fieldcam/internal/media"
	"example.com/fieldcam/internal/store"
)

// backlogReportDelay bounds how much older than its ReportedAt a camera's report can be.
const backlogReportDelay = 5 * time.Second

// Timeline divides times into consecutive intervals of differing State. It describes the lowest of the
// requested series, or the main series if there is none.
func (s *Service) Timeline(ctx context.Context, camera media.CameraID, times media.TimeRange, series ...media.Series) ([]Interval, error) {
	_, timeline, err := s.fetchTimeline(ctx, camera, times, series...)
	return timeline, err
}

// fetchTimeline asks for the camera's backlog only if that can change the state of a gap.
func (s *Service) fetchTimeline(
	ctx context.Context, camera media.CameraID, times media.TimeRange, series ...media.Series,
) (*coverage, []Interval, error) {
	if err := validateTimes(times); err != nil {
		return nil, nil, err
	}
	c, err := s.waitForCoverage(ctx, camera)
	timeline, reportedBefore := c.buildTimeline(times, series...), s.getClusterTime().Add(-backlogReportDelay)
	dependsOnBacklog := func(gap Interval) bool { return gap.State == StateNotUploaded && gap.Start < reportedBefore }
	if err != nil || s.config.GetBacklog == nil || !slices.ContainsFunc(timeline, dependsOnBacklog) {
		return c, timeline, err
	}
	// The coverage must be newer than the backlog, so that it has every frame that has left the backlog.
	backlog := s.config.GetBacklog(ctx, camera)
	c, err = s.waitForCoverage(ctx, camera)
	c.backlog = backlog
	return c, c.buildTimeline(times, series...), err
}

// A timelineRule gives its state to the times in its ranges that no earlier rule covers.
type timelineRule struct {
	state  State
	ranges []media.TimeRange
}

func (c *coverage) buildTimeline(times media.TimeRange, requested ...media.Series) []Interval {
	selected, series := selectSeries(requested)
	readable := c.readable.Overlapping(series.Sequences())
	var video, withoutVideo, missingSequences, unavailable, lowRate []media.TimeRange
	for _, span := range c.readable.Overlapping(media.SeriesLow.Sequences()) {
		if selected.Contains(media.SeriesLow) {
			lowRate = append(lowRate, span.Time)
		}
	}
	for i, span := range readable {
		if series != media.SeriesMain {
			span.Video = span.Time
		}
		video, withoutVideo = append(video, span.Video), append(withoutVideo, span.Time)
		if i == 0 {
			continue
		}
		previous := readable[i-1]
		between := media.TimeRange{Start: previous.Time.End, End: span.Time.Start}
		if previous.Sequences.End == span.Sequences.Start {
			withoutVideo = append(withoutVideo, between)
		} else if previous.Sequences.Start.Incarnation() == span.Sequences.Start.Incarnation() {
			missingSequences = append(missingSequences, between)
		}
	}
	for _, span := range c.unavailable.Overlapping(series.Sequences()) {
		unavailable = append(unavailable, span.Time)
	}
	if !c.isComplete {
		unavailable = append(unavailable, times)
	}
	unreported := media.TimeRange{Start: c.backlog.ReportedAt.Add(-backlogReportDelay), End: times.End}
	return applyRules(times, []timelineRule{
		{StateSaved, video},
		{StateSaved, listShortMargins(readable)},
		{StateLowRate, lowRate},
		{StateNeverCaptured, withoutVideo},
		{StateUnavailable, unavailable},
		{StateExpired, []media.TimeRange{{End: c.deletedBefore}}},
		{StateNotUploaded, slices.Concat(missingSequences, c.backlog.Pending)},
		{StateExpired, []media.TimeRange{{End: c.expiry.Before}}},
		{StateNotUploaded, []media.TimeRange{unreported}},
		{StateNeverCaptured, []media.TimeRange{times}},
	})
}

// listShortMargins returns the times between the ends of spans and their video that are no longer than
// a frame interval may be. They come from a position frame at the end of a span, and are not gaps.
func listShortMargins(spans store.SpanSet) (margins []media.TimeRange) {
	for _, span := range spans {
		for _, margin := range []media.TimeRange{{Start: span.Time.Start, End: span.Video.Start}, {Start: span.Video.End, End: span.Time.End}} {
			if span.HasVideo() && margin.End.Sub(margin.Start) <= store.MaxFrameInterval {
				margins = append(margins, margin)
			}
		}
	}
	return margins
}

// applyRules sweeps over the range boundaries of rules, the last of which covers all of times.
func applyRules(times media.TimeRange, rules []timelineRule) (timeline []Interval) {
	type boundary struct {
		time              media.Timestamp
		ruleIndex, change int
	}
	var boundaries []boundary
	for i, rule := range rules {
		for _, r := range rule.ranges {
			if start, end := max(r.Start, times.Start), min(r.End, times.End); start < end {
				boundaries = append(boundaries, boundary{start, i, 1}, boundary{end, i, -1})
			}
		}
	}
	slices.SortFunc(boundaries, func(a, b boundary) int { return cmp.Compare(a.time, b.time) })
	openRanges := make([]int, len(rules))
	for i, current := range boundaries[:len(boundaries)-1] {
		openRanges[current.ruleIndex] += current.change
		end := boundaries[i+1].time
		if end == current.time {
			continue
		}
		state := rules[slices.IndexFunc(openRanges, func(count int) bool { return count > 0 })].state
		if last := len(timeline) - 1; last >= 0 && timeline[last].State == state {
			timeline[last].End = end
		} else {
			timeline = append(timeline, Interval{media.TimeRange{Start: current.time, End: end}, state})
		}
	}
	return timeline
}
