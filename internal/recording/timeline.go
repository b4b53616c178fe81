package recording

import (
	"cmp"
	"context"
	"fmt"
	"slices"
	"time"

	"example.com/fieldcam/internal/media"
)

// backlogReportDelay bounds how much older than its ReportedAt a camera's report can be.
const backlogReportDelay = 5 * time.Second

var errNoAnswer = fmt.Errorf("%w: a node that may hold them did not answer in time; try again", ErrUnavailable)

// Timeline divides times into consecutive intervals of differing State. It describes the lowest of the
// requested series, or the main series if there is none.
func (s *Service) Timeline(ctx context.Context, camera media.CameraID, times media.TimeRange, series ...media.Series) ([]Interval, error) {
	_, timeline, err := s.fetchTimeline(ctx, camera, times, series...)
	return timeline, err
}

// fetchTimeline asks for the camera's backlog and records only if they can change the timeline.
func (s *Service) fetchTimeline(
	ctx context.Context, camera media.CameraID, times media.TimeRange, series ...media.Series,
) (*coverage, []Interval, error) {
	if err := validateTimes(times); err != nil {
		return nil, nil, err
	}
	c, err := s.waitForCoverage(ctx, coverageQuery{Camera: camera, Times: times, HidesExpired: true})
	if err != nil {
		return nil, nil, err
	}
	timeline, reportedBefore := c.buildTimeline(times, series...), s.getClusterTime().Add(-backlogReportDelay)
	dependsOnCamera := func(gap Interval) bool {
		return gap.State != StateSaved && gap.State != StateLowRate && gap.State != StateUnavailable && gap.Start < reportedBefore
	}
	// An event can be the only evidence of a short pause, or that the camera has an optional series.
	hasEvents := slices.ContainsFunc(listSpanTimes(c.readable, media.SeriesEvent), times.Overlaps)
	if c.isComplete && (hasEvents || c.hasInterval(times, timeline, series, dependsOnCamera)) {
		// The coverage must be newer than the backlog, so that it has every frame that has left the backlog.
		backlog := s.config.GetBacklog(ctx, camera)
		if c, err = s.waitForCoverage(ctx, c.query); err != nil {
			return nil, nil, err
		}
		if c.records, err = s.readCaptureRecords(ctx, c, times); err != nil {
			return nil, nil, err
		}
		rule, _ := s.rules.Get(c.registration.Group)
		c.backlog, c.isBacklogAfterDeletion = backlog, backlog.ReportedAt.Add(backlogReportDelay) >= c.deletedBefore.Add(rule.Value.Period)
		timeline = c.buildTimeline(times, series...)
	}
	isUnavailable := func(gap Interval) bool { return gap.State == StateUnavailable }
	if c.isTransient && !c.isComplete && c.hasInterval(times, timeline, series, isUnavailable) {
		return nil, nil, errNoAnswer
	}
	return c, timeline, nil
}

// A timelineRule that applies gives its state to the times in its ranges that no earlier rule covers.
type timelineRule struct {
	state   State
	applies bool
	ranges  []media.TimeRange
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
			if start, end := max(r.Start, times.Start), min(r.End, times.End); rule.applies && start < end {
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
