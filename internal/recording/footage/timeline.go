package footage

import (
	"cmp"
	"slices"
	"time"

	"example.com/fieldcam/internal/media"
	"example.com/fieldcam/internal/store"
)

// expiryTolerance allows for a frame interval between the newest deleted frame and the one after it.
const expiryTolerance = 100 * time.Millisecond

// listBorders returns the times between one of ranges and its neighbor in described, which includes ranges, that are too
// short for a frame.
func listBorders(ranges, described []media.TimeRange, maxStep time.Duration) []media.TimeRange {
	if len(ranges) == 0 {
		return nil
	}
	isBoundary := map[media.Timestamp]bool{}
	for _, r := range ranges {
		isBoundary[r.Start], isBoundary[r.End] = true, true
	}
	return slices.DeleteFunc(SubtractRanges(AllTimes, []media.TimeRange{AllTimes}, described), func(r media.TimeRange) bool {
		return r.End > r.Start.Add(maxStep) || !isBoundary[r.Start] && !isBoundary[r.End]
	})
}

// removeEstimated removes the ranges that border frames with estimated times. Those frames may have been
// captured within them.
func (e *Evidence) removeEstimated(ranges []media.TimeRange) []media.TimeRange {
	var stated []media.TimeRange
	for _, estimate := range e.Estimates {
		stated = append(stated, estimate.Stated)
	}
	return removeBordering(ranges, append(stated, e.Records.estimated...))
}

// removeBordering removes the ranges that are within store.MaxFrameInterval of one of others.
func removeBordering(ranges, others []media.TimeRange) []media.TimeRange {
	others = WidenRanges(others, store.MaxFrameInterval)
	return slices.DeleteFunc(slices.Clone(ranges), func(r media.TimeRange) bool { return slices.ContainsFunc(others, r.Overlaps) })
}

// listMeasuredPauses returns the reported pauses of series between frames with measured times, intersected with consecutive.
// The camera has no frame of them, even if the report is estimated because the pause may be a loss.
func (e *Evidence) listMeasuredPauses(series media.Series, consecutive []media.TimeRange) []media.TimeRange {
	var stated []media.TimeRange
	for _, estimate := range e.Estimates {
		if estimate.Sequences.Start.Series() == series {
			stated = append(stated, estimate.Stated)
		}
	}
	pauses := removeBordering(e.Records.listPauses(series), stated)
	return SubtractRanges(AllTimes, pauses, SubtractRanges(AllTimes, pauses, consecutive))
}

// BuildTimeline gives each time the state of the strongest evidence about it, or StateUnknown.
func (e *Evidence) BuildTimeline(times media.TimeRange, requested ...media.Series) []Interval {
	selected, series := SelectSeries(requested)
	readable, unreadable := e.Readable.Overlapping(series.Sequences()), e.Missing.Overlapping(series.Sequences())
	stored := e.classifyReadable(readable, series)
	always, unreportedFrom := []media.TimeRange{times}, e.Backlog.ReportedAt.Add(-BacklogReportDelay)
	isMain, isBackfilled := series == media.SeriesMain, series.IsBackfilled()
	mayBePending := func(hole media.TimeRange) bool {
		return hole.End > unreportedFrom || slices.ContainsFunc(e.Backlog.Pending, hole.Overlaps)
	}
	pendingHoles := slices.DeleteFunc(stored.Holes, func(hole media.TimeRange) bool { return !mayBePending(hole) })
	sharedKeyTimes := ListTimesBefore(e.Registration.SharedKeyEnd)
	// The camera no longer has the frames of these holes. Its backlog lists only the main series of one device.
	abandoned := SubtractRanges(times, e.removeEstimated(slices.DeleteFunc(stored.capturedHoles, mayBePending)), sharedKeyTimes)
	maxStep := ComputeMaxStep(estimateFrameInterval(slices.Concat(readable, unreadable)...))
	var expired []media.TimeRange
	if e.DeletedBefore != 0 {
		expired = SubtractRanges(AllTimes, ListTimesBefore(e.DeletedBefore.Add(expiryTolerance)), e.Held)
		expired = append(expired, listBorders(expired, slices.Concat(expired, stored.saved, stored.paused), maxStep)...)
	}
	hasConnected := !e.Registration.HasUnusedKey || len(e.Readable)+len(e.Missing) > 0 || e.DeletedBefore != 0 || e.Backlog.ReportedAt != 0
	// No frame of these times reached the agent. Its source paused, or the input was lost.
	withoutInput := SubtractRanges(times, e.removeEstimated(slices.Concat(stored.paused, e.Records.listPauses(series))), sharedKeyTimes)
	paused := SubtractRanges(times, withoutInput, e.Records.lost[series])
	idle := SubtractRanges(times, []media.TimeRange{{Start: e.Backlog.IdleSince, End: unreportedFrom}}, sharedKeyTimes)
	lost := e.Records.lost[series]
	if e.IsExhaustive {
		lost = slices.Concat(lost, ClassifySpans(unreadable, nil).saved)
	}
	onDisk := ClassifySpans(IntersectSpans(e.Unreadable, unreadable), nil).saved
	onDisk = append(onDisk, listBorders(onDisk, slices.Concat(onDisk, stored.saved, stored.paused), maxStep)...)
	return applyRules(times, []timelineRule{
		{StateSaved, true, stored.saved},
		{StateLowRate, selected.Contains(media.SeriesLow), ListSpanTimes(e.Readable, media.SeriesLow)},
		{StateNeverCaptured, isBackfilled, paused},
		{StateUnavailable, !e.IsExhaustive, ListSpanTimes(e.Missing, series)},
		{StateUnavailable, true, onDisk},
		{StateUnavailable, !e.IsComplete, always},
		{StateUnknown, e.AwaitsRebuild, always},
		{StateLost, isBackfilled, withoutInput},
		{StateUnknown, isBackfilled, SubtractRanges(times, e.listMeasuredPauses(series, stored.paused), lost)},
		{StateNotUploaded, isBackfilled && e.IsBacklogAfterDeletion, e.Backlog.Pending},
		// An earlier report can list frames that have since been uploaded and have expired.
		{StateNotUploaded, isBackfilled, SubtractRanges(times, e.Backlog.Pending, expired)},
		{StateLost, isBackfilled, lost},
		{StateNeverCaptured, e.Registration.CreatedAt != 0, ListTimesBefore(e.Registration.CreatedAt)},
		{StateNeverConnected, !hasConnected, always},
		{StateNeverCaptured, isMain && e.Backlog.IdleSince != 0 && !e.Backlog.HasSourceEnded, idle}, // Another gateway may have the push.,
		// The camera may still have what its last report lists, apart from what it was sending then.
		{StateUnknown, isBackfilled, SubtractRanges(times, e.Backlog.Pending, []media.TimeRange{{Start: unreportedFrom, End: times.End}})},
		{StateExpired, true, expired},
		{StateLost, isMain && e.IsExhaustive, abandoned},
		{StateNotUploaded, isBackfilled, pendingHoles},
		// The frame interval on either side of lost frames belongs to their gap.
		{StateLost, isBackfilled, listBorders(lost, slices.Concat(lost, stored.saved, stored.paused), maxStep)},
		{StateNotUploaded, isBackfilled && !e.Backlog.HasSourceEnded, []media.TimeRange{{Start: unreportedFrom, End: times.End}}},
		{StateUnknown, true, always},
	})
}

// SelectSeries returns the series that a request names, or the main series if it names none. The timeline
// of the answer is that of primary, the lowest of them.
func SelectSeries(requested []media.Series) (selected media.SeriesSet, primary media.Series) {
	if len(requested) == 0 {
		return media.NewSeriesSet(media.SeriesMain), media.SeriesMain
	}
	return media.NewSeriesSet(requested...), slices.Min(requested)
}

// ListTimes returns the ranges of timeline that have state.
func ListTimes(timeline []Interval, state State) (ranges []media.TimeRange) {
	for _, interval := range timeline {
		if interval.State == state {
			ranges = append(ranges, interval.TimeRange)
		}
	}
	return ranges
}

// BacklogReportDelay bounds how much older than its ReportedAt a camera's report can be.
const BacklogReportDelay = 5 * time.Second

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
