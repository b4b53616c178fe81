package recording

import (
	"math"
	"slices"
	"time"

	"example.com/fieldcam/internal/media"
	"example.com/fieldcam/internal/store"
)

// expiryTolerance allows for a frame interval between the newest deleted frame and the one after it.
const expiryTolerance = 100 * time.Millisecond

var allTimes = media.TimeRange{Start: math.MinInt64, End: math.MaxInt64}

func listSpanTimes(spans store.SpanSet, series media.Series) (ranges []media.TimeRange) {
	for _, span := range spans.Overlapping(series.Sequences()) {
		ranges = append(ranges, span.Time)
	}
	return ranges
}

func widenRanges(ranges []media.TimeRange, margin time.Duration) (widened []media.TimeRange) {
	for _, r := range ranges {
		widened = append(widened, media.TimeRange{Start: r.Start.Add(-margin), End: r.End.Add(margin)})
	}
	return widened
}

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
	return slices.DeleteFunc(subtractRanges(allTimes, []media.TimeRange{allTimes}, described), func(r media.TimeRange) bool {
		return r.End > r.Start.Add(maxStep) || !isBoundary[r.Start] && !isBoundary[r.End]
	})
}

func listTimesBefore(end media.Timestamp) []media.TimeRange {
	return []media.TimeRange{{Start: math.MinInt64, End: end}}
}

// subtractRanges returns the parts of times that are in ranges and not in excluded.
func subtractRanges(times media.TimeRange, ranges, excluded []media.TimeRange) []media.TimeRange {
	const inside, outside State = "inside", "outside"
	rules := []timelineRule{{outside, true, excluded}, {inside, true, ranges}, {outside, true, []media.TimeRange{times}}}
	return listTimes(applyRules(times, rules), inside)
}

// removeEstimated removes the ranges that border frames with estimated times. Those frames may have been
// captured within them.
func (c *coverage) removeEstimated(ranges []media.TimeRange) []media.TimeRange {
	var stated []media.TimeRange
	for _, estimate := range c.estimates {
		stated = append(stated, estimate.Stated)
	}
	return removeBordering(ranges, append(stated, c.records.estimated...))
}

// removeBordering removes the ranges that are within store.MaxFrameInterval of one of others.
func removeBordering(ranges, others []media.TimeRange) []media.TimeRange {
	others = widenRanges(others, store.MaxFrameInterval)
	return slices.DeleteFunc(slices.Clone(ranges), func(r media.TimeRange) bool { return slices.ContainsFunc(others, r.Overlaps) })
}

// listMeasuredPauses returns the reported pauses of series between frames with measured times, intersected with consecutive.
// The camera has no frame of them, even if the report is estimated because the pause may be a loss.
func (c *coverage) listMeasuredPauses(series media.Series, consecutive []media.TimeRange) []media.TimeRange {
	var stated []media.TimeRange
	for _, estimate := range c.estimates {
		if estimate.Sequences.Start.Series() == series {
			stated = append(stated, estimate.Stated)
		}
	}
	pauses := removeBordering(c.records.listPauses(series), stated)
	return subtractRanges(allTimes, pauses, subtractRanges(allTimes, pauses, consecutive))
}

// buildTimeline gives each time the state of the strongest evidence about it, or StateUnknown.
func (c *coverage) buildTimeline(times media.TimeRange, requested ...media.Series) []Interval {
	selected, series := selectSeries(requested)
	readable, unreadable := c.readable.Overlapping(series.Sequences()), c.missing.Overlapping(series.Sequences())
	stored := classifySpans(readable, c.records.pauses)
	always, unreportedFrom := []media.TimeRange{times}, c.backlog.ReportedAt.Add(-backlogReportDelay)
	isMain, isBackfilled := series == media.SeriesMain, series.IsBackfilled()
	mayBePending := func(hole media.TimeRange) bool {
		return hole.End > unreportedFrom || slices.ContainsFunc(c.backlog.Pending, hole.Overlaps)
	}
	pendingHoles := slices.DeleteFunc(stored.holes, func(hole media.TimeRange) bool { return !mayBePending(hole) })
	sharedKeyTimes := listTimesBefore(c.registration.SharedKeyEnd)
	// The camera no longer has the frames of these holes. Its backlog lists only the main series of one device.
	abandoned := subtractRanges(times, c.removeEstimated(slices.DeleteFunc(stored.capturedHoles, mayBePending)), sharedKeyTimes)
	maxStep := computeMaxStep(estimateFrameInterval(slices.Concat(readable, unreadable)...))
	var expired []media.TimeRange
	if c.deletedBefore != 0 {
		expired = subtractRanges(allTimes, listTimesBefore(c.deletedBefore.Add(expiryTolerance)), c.held)
		expired = append(expired, listBorders(expired, slices.Concat(expired, stored.saved, stored.paused), maxStep)...)
	}
	hasConnected := !c.registration.HasUnusedKey || len(c.readable)+len(c.missing) > 0 || c.deletedBefore != 0 || c.backlog.ReportedAt != 0
	// No frame of these times reached the agent. Its source paused, or the input was lost.
	withoutInput := subtractRanges(times, c.removeEstimated(slices.Concat(stored.paused, c.records.listPauses(series))), sharedKeyTimes)
	paused := subtractRanges(times, withoutInput, c.records.lost[series])
	idle := subtractRanges(times, []media.TimeRange{{Start: c.backlog.IdleSince, End: unreportedFrom}}, sharedKeyTimes)
	lost := c.records.lost[series]
	if c.isExhaustive {
		lost = slices.Concat(lost, classifySpans(unreadable, nil).saved)
	}
	onDisk := classifySpans(intersectSpans(c.unreadable, unreadable), nil).saved
	onDisk = append(onDisk, listBorders(onDisk, slices.Concat(onDisk, stored.saved, stored.paused), maxStep)...)
	return applyRules(times, []timelineRule{
		{StateSaved, true, stored.saved},
		{StateLowRate, selected.Contains(media.SeriesLow), listSpanTimes(c.readable, media.SeriesLow)},
		{StateNeverCaptured, isBackfilled, paused},
		{StateUnavailable, !c.isExhaustive, listSpanTimes(c.missing, series)},
		{StateUnavailable, true, onDisk},
		{StateUnavailable, !c.isComplete, always},
		{StateUnknown, c.awaitsRebuild, always},
		{StateLost, isBackfilled, withoutInput},
		{StateUnknown, isBackfilled, subtractRanges(times, c.listMeasuredPauses(series, stored.paused), lost)},
		{StateNotUploaded, isBackfilled && c.isBacklogAfterDeletion, c.backlog.Pending},
		// An earlier report can list frames that have since been uploaded and have expired.
		{StateNotUploaded, isBackfilled, subtractRanges(times, c.backlog.Pending, expired)},
		{StateLost, isBackfilled, lost},
		{StateNeverCaptured, c.registration.CreatedAt != 0, listTimesBefore(c.registration.CreatedAt)},
		{StateNeverConnected, !hasConnected, always},
		{StateNeverCaptured, isMain && c.backlog.IdleSince != 0, idle},
		// The camera may still have what its last report lists, apart from what it was sending then.
		{StateUnknown, isBackfilled, subtractRanges(times, c.backlog.Pending, []media.TimeRange{{Start: unreportedFrom, End: times.End}})},
		{StateExpired, true, expired},
		{StateLost, isMain && c.isExhaustive, abandoned},
		{StateNotUploaded, isBackfilled, pendingHoles},
		// The frame interval on either side of lost frames belongs to their gap.
		{StateLost, isBackfilled, listBorders(lost, slices.Concat(lost, stored.saved, stored.paused), maxStep)},
		{StateNotUploaded, isBackfilled && !c.backlog.HasSourceEnded, []media.TimeRange{{Start: unreportedFrom, End: times.End}}},
		{StateUnknown, true, always},
	})
}
