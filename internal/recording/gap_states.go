package recording

import (
	"math"
	"slices"
	"time"

	"example.com/fieldcam/internal/media"
	"example.com/fieldcam/internal/store"
)

// borderTolerance allows for a frame interval between a described range and the frames that it borders.
const borderTolerance = 100 * time.Millisecond

// seriesTimes is what the stored frames of one series say about time.
type seriesTimes struct {
	saved []media.TimeRange
	// paused are the times across which the sequences are consecutive.
	paused []media.TimeRange
	// holes are the times of the sequences that are missing within an incarnation.
	holes []media.TimeRange
}

func classifySpans(spans store.SpanSet) (times seriesTimes) {
	for i, span := range spans {
		// A picture outside the span can have the capture time of its first or last position.
		interior := media.TimeRange{Start: span.Time.Start + 1, End: span.Time.End - 1}
		times.saved, times.paused = append(times.saved, findSavedTimes(span)), append(times.paused, interior)
		if i == 0 {
			continue
		}
		previous := spans[i-1]
		between := media.TimeRange{Start: previous.Time.End, End: span.Time.Start}
		if previous.Sequences.End == span.Sequences.Start {
			times.paused = append(times.paused, media.TimeRange{Start: between.Start - 1, End: between.End + 1})
		} else if previous.Sequences.Start.Incarnation() == span.Sequences.Start.Incarnation() {
			times.holes = append(times.holes, between)
		}
	}
	return times
}

// findSavedTimes returns the part of span that is not only positions. A margin of up to one frame interval
// comes from a position at the end of the span, and is no gap.
func findSavedTimes(span store.Span) media.TimeRange {
	if span.Sequences.Start.Series() != media.SeriesMain {
		return span.Time
	}
	saved := span.Video
	if span.HasVideo() && saved.Start.Sub(span.Time.Start) <= store.MaxFrameInterval {
		saved.Start = span.Time.Start
	}
	if span.HasVideo() && span.Time.End.Sub(saved.End) <= store.MaxFrameInterval {
		saved.End = span.Time.End
	}
	return saved
}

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

// extendToNeighbors extends each end of ranges by borderTolerance if one of neighbors is that near. Without
// a neighbor, that time may have frames that are not uploaded yet.
func extendToNeighbors(ranges, neighbors []media.TimeRange) []media.TimeRange {
	extended := widenRanges(ranges, borderTolerance)
	for i, r := range ranges {
		if !slices.ContainsFunc(neighbors, media.TimeRange{Start: extended[i].Start, End: r.Start}.Overlaps) {
			extended[i].Start = r.Start
		}
		if !slices.ContainsFunc(neighbors, media.TimeRange{Start: r.End, End: extended[i].End + 1}.Overlaps) {
			extended[i].End = r.End
		}
	}
	return extended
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
	stated = widenRanges(append(stated, c.records.estimated...), store.MaxFrameInterval)
	return slices.DeleteFunc(slices.Clone(ranges), func(r media.TimeRange) bool { return slices.ContainsFunc(stated, r.Overlaps) })
}

// buildTimeline gives each time the state of the strongest evidence about it, or StateUnknown.
func (c *coverage) buildTimeline(times media.TimeRange, requested ...media.Series) []Interval {
	selected, series := selectSeries(requested)
	stored, missing := classifySpans(c.readable.Overlapping(series.Sequences())), listSpanTimes(c.missing, series)
	always, unreportedFrom := []media.TimeRange{times}, c.backlog.ReportedAt.Add(-backlogReportDelay)
	isMain, isBackfilled := series == media.SeriesMain, series.IsBackfilled()
	// The camera no longer has the frames of these holes.
	abandoned := slices.DeleteFunc(slices.Clone(stored.holes), func(hole media.TimeRange) bool {
		return hole.End > unreportedFrom || slices.ContainsFunc(c.backlog.Pending, hole.Overlaps)
	})
	var expired []media.TimeRange
	if c.deletedBefore != 0 {
		expired = subtractRanges(times, listTimesBefore(c.deletedBefore.Add(borderTolerance)), c.held)
	}
	hasConnected := !c.registration.HasUnusedKey || len(c.readable)+len(c.missing) > 0 || c.deletedBefore != 0 || c.backlog.ReportedAt != 0
	described := slices.Concat(stored.saved, missing, c.records.lost[series], c.records.idle)
	return applyRules(times, []timelineRule{
		{StateSaved, true, stored.saved},
		{StateLowRate, selected.Contains(media.SeriesLow), listSpanTimes(c.readable, media.SeriesLow)},
		// Runs that were numbered together have consecutive sequences even if one lost its last frames.
		{StateLost, c.isComplete, c.records.lost[series]},
		{StateNeverCaptured, isBackfilled, c.removeEstimated(stored.paused)},
		{StateUnavailable, !c.isExhaustive, missing},
		{StateUnavailable, !c.isComplete, always},
		// A report can be old or coarse, and list frames that have been uploaded and have expired.
		{StateNotUploaded, isBackfilled, subtractRanges(times, c.backlog.Pending, expired)},
		{StateLost, isBackfilled, missing},
		{StateNeverCaptured, c.registration.CreatedAt != 0, listTimesBefore(c.registration.CreatedAt)},
		{StateNeverConnected, !hasConnected, always},
		{StateNeverCaptured, isMain, extendToNeighbors(c.removeEstimated(c.records.idle), described)},
		{StateNeverCaptured, isMain && c.backlog.IdleSince != 0, []media.TimeRange{{Start: c.backlog.IdleSince, End: unreportedFrom}}},
		{StateExpired, true, expired},
		{StateLost, isBackfilled && c.isExhaustive, abandoned},
		// The frame interval on either side of lost frames belongs to their gap.
		{StateLost, true, extendToNeighbors(c.records.lost[series], described)},
		{StateLost, isBackfilled && c.isExhaustive, extendToNeighbors(missing, described)},
		{StateNotUploaded, isBackfilled, slices.Concat(stored.holes, c.backlog.Pending)},
		{StateNotUploaded, isBackfilled, []media.TimeRange{{Start: unreportedFrom, End: times.End}}},
		{StateUnknown, true, always},
	})
}
