package footage

import (
	"cmp"
	"time"

	"example.com/fieldcam/internal/media"
	"example.com/fieldcam/internal/store"
)

// maxPositionLead bounds how much later than a position the agent gives a sequence to an earlier picture.
const maxPositionLead = 5 * time.Second

// classifyReadable is ClassifySpans, without the times that frames or reports which are not stored may yet explain.
func (e *Evidence) classifyReadable(readable store.SpanSet, series media.Series) SeriesTimes {
	stored := ClassifySpans(readable, e.Records.Pauses)
	// The report that tells a loss from a pause is in another series, and can be stored after the frame that ends the gap.
	if recent := listStepsEndingAfter(readable, cmp.Or(e.GatheredAt, AllTimes.End).Add(-BacklogReportDelay)); len(recent) > 0 {
		stored.paused = SubtractRanges(AllTimes, stored.paused, recent)
	}
	if series != media.SeriesMain {
		return stored
	}
	settled := ListTimesBefore(cmp.Or(e.Backlog.ReportedAt, e.GatheredAt, AllTimes.End).Add(-BacklogReportDelay))
	tails := listPositionTails(readable)
	awaited := SubtractRanges(AllTimes, tails, SubtractRanges(AllTimes, settled, e.Backlog.Pending))
	// An agent that crashes loses the pictures that it has not dated yet, and keeps the positions that have overtaken them.
	for i, tail := range tails {
		tails[i].Start = max(tail.Start, tail.End.Add(-maxPositionLead))
	}
	stored.paused = SubtractRanges(AllTimes, stored.paused, tails)
	if len(awaited) > 0 {
		var pictures []media.TimeRange
		for _, span := range readable {
			pictures = append(pictures, span.Video)
		}
		awaited = SubtractRanges(AllTimes, awaited, pictures)
		stored.saved, stored.paused = SubtractRanges(AllTimes, stored.saved, awaited), SubtractRanges(AllTimes, stored.paused, awaited)
	}
	return stored
}

// listStepsEndingAfter returns the times between the frames other than positions of successive spans that end after since.
func listStepsEndingAfter(spans store.SpanSet, since media.Timestamp) (steps []media.TimeRange) {
	var previousEnd media.Timestamp
	for _, span := range spans {
		if times := findMediaTimes(span); times.End != 0 {
			if previousEnd != 0 && times.Start > max(since, previousEnd) {
				steps = append(steps, media.TimeRange{Start: previousEnd - 1, End: times.Start + 1})
			}
			previousEnd = times.End
		}
	}
	return steps
}

// listPositionTails returns the times that only positions cover before sequences that are missing or may still come. Positions can
// overtake pictures, so the pictures of those times may be among these sequences.
func listPositionTails(spans store.SpanSet) (tails []media.TimeRange) {
	var tail media.TimeRange
	for i, span := range spans {
		if i == 0 || spans[i-1].Sequences.End != span.Sequences.Start {
			tail = span.Time
		}
		if tail.End = max(tail.End, span.Time.End); span.HasVideo() {
			tail.Start = span.Video.End
		}
		if tail.Start < tail.End && (i == len(spans)-1 || spans[i+1].Sequences.Start != span.Sequences.End) {
			tails = append(tails, tail)
		}
	}
	return tails
}
