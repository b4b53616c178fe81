package footage

import (
	"slices"
	"time"

	"example.com/fieldcam/internal/media"
	"example.com/fieldcam/internal/store"
)

// SeriesTimes is what the stored frames of one series say about time.
type SeriesTimes struct {
	saved []media.TimeRange
	// paused are the times across which the sequences are consecutive.
	paused []media.TimeRange
	// Holes are the times between the frames on either side of sequences that are missing within an incarnation.
	// capturedHoles are those that the missing frames fill at the frame rate, so that the source cannot have paused.
	Holes, capturedHoles []media.TimeRange
}

// ClassifySpans takes the spans of one series and the pauses that each incarnation has reported within them.
func ClassifySpans(spans store.SpanSet, pauses map[media.Incarnation][]media.TimeRange) (times SeriesTimes) {
	spans = trimPositionsAtHoles(spans)
	savedByIncarnation := map[media.Incarnation][]media.TimeRange{}
	// lastMediaEnd is the end of the latest frame other than a position, or zero after missing sequences.
	var lastMediaEnd media.Timestamp
	for i, span := range spans {
		incarnation := span.Sequences.Start.Incarnation()
		savedByIncarnation[incarnation] = append(savedByIncarnation[incarnation], findSavedTimes(span))
		// A picture outside the span can have the capture time of its first or last position.
		times.paused = append(times.paused, media.TimeRange{Start: span.Time.Start + 1, End: span.Time.End - 1})
		if i > 0 {
			times.addBoundary(spans[i-1], span)
		}
		if i > 0 && spans[i-1].Sequences.End != span.Sequences.Start {
			lastMediaEnd = 0
		}
		// A position that overtakes delayed video divides its span, but not the video.
		if mediaTimes := findMediaTimes(span); mediaTimes.End != 0 {
			if step := mediaTimes.Start.Sub(lastMediaEnd); lastMediaEnd != 0 && step > 0 && step < store.MaxFrameInterval {
				savedByIncarnation[incarnation] = append(savedByIncarnation[incarnation], media.TimeRange{Start: lastMediaEnd, End: mediaTimes.Start})
			}
			lastMediaEnd = mediaTimes.End
		}
	}
	for incarnation, saved := range savedByIncarnation {
		if excluded := pauses[incarnation]; len(excluded) > 0 {
			saved = SubtractRanges(AllTimes, saved, excluded)
		}
		times.saved = append(times.saved, saved...)
	}
	return times
}

// trimPositionsAtHoles returns spans without the short margins that only positions give them beside missing sequences. A position can be
// slightly older or newer than a picture that is missing, whose time would then count as saved.
func trimPositionsAtHoles(spans store.SpanSet) store.SpanSet {
	spans = slices.Clone(spans)
	for i := 1; i < len(spans); i++ {
		previous, next := &spans[i-1], &spans[i]
		if previous.Sequences.End == next.Sequences.Start || previous.Sequences.Start.Incarnation() != next.Sequences.Start.Incarnation() {
			continue
		}
		if previous.HasVideo() && findSavedTimes(*previous).End > previous.Video.End {
			previous.Time.End = previous.Video.End
		}
		if next.HasVideo() && findSavedTimes(*next).Start < next.Video.Start {
			next.Time.Start = next.Video.Start
		}
	}
	return spans
}

// addBoundary classifies the time between two spans that are adjacent in sequence order.
func (t *SeriesTimes) addBoundary(previous, next store.Span) {
	between := media.TimeRange{Start: previous.Time.End, End: findSpanStart(next)}
	duration, frameInterval := between.End.Sub(between.Start), estimateFrameInterval(previous, next)
	switch {
	case previous.Sequences.End == next.Sequences.Start:
		t.paused = append(t.paused, media.TimeRange{Start: between.Start - 1, End: next.Time.Start + 1})
	case previous.Sequences.Start.Incarnation() == next.Sequences.Start.Incarnation():
		t.Holes = append(t.Holes, between)
		filled := time.Duration(next.Sequences.Start-previous.Sequences.End) * frameInterval
		rateTolerance := min(filled/4, media.MaxFrameInterval)
		if duration <= filled+rateTolerance+ComputeMaxStep(frameInterval) {
			t.capturedHoles = append(t.capturedHoles, between)
		}
	case next.Sequences.Start.Counter() == 0:
		// A run continues in a new incarnation when its owner and its replica have both restarted.
		step := media.TimeRange{Start: findMediaTimes(previous).End, End: findMediaTimes(next).Start}
		if step.End.Sub(step.Start) <= ComputeMaxStep(frameInterval) {
			t.saved = append(t.saved, step)
		}
	}
}

// findMediaTimes returns the times of the frames of span other than positions, or zero if it has none.
func findMediaTimes(span store.Span) media.TimeRange {
	if span.Sequences.Start.Series() == media.SeriesMain {
		return span.Video
	}
	return span.Time
}

// findSpanStart excludes the time of a leading position, which is that of the picture before it.
func findSpanStart(span store.Span) media.Timestamp {
	if findMediaTimes(span).Start == span.Time.Start {
		return span.Time.Start
	}
	return span.Time.Start + 1
}

// estimateFrameInterval returns the mean step between the frames of spans, or zero. Positions can only lower it.
func estimateFrameInterval(spans ...store.Span) time.Duration {
	var total time.Duration
	var stepCount uint64
	for _, span := range spans {
		if times := findMediaTimes(span); times.Start < times.End {
			total, stepCount = total+(times.End-1).Sub(times.Start), stepCount+span.Sequences.Len()-1
		}
	}
	return total / time.Duration(max(stepCount, 1))
}

// ComputeMaxStep returns the longest step between two frames in which none is missing. A missing frame doubles the step.
func ComputeMaxStep(frameInterval time.Duration) time.Duration { return frameInterval * 7 / 4 }

// findSavedTimes returns the part of span that is not only positions. A margin that is too short for a picture is no gap.
func findSavedTimes(span store.Span) media.TimeRange {
	saved, maxStep := findMediaTimes(span), ComputeMaxStep(estimateFrameInterval(span))
	if saved.Start >= saved.End {
		return saved
	}
	if saved.Start.Sub(span.Time.Start) <= maxStep {
		saved.Start = findSpanStart(span)
	}
	if span.Time.End.Sub(saved.End) <= maxStep {
		saved.End = span.Time.End
	}
	return saved
}
