package footage

import (
	"math"
	"time"

	"example.com/fieldcam/internal/media"
	"example.com/fieldcam/internal/store"
)

// IntersectTimes returns a range of length zero if a and b share no time.
func IntersectTimes(a, b media.TimeRange) media.TimeRange {
	start := max(a.Start, b.Start)
	return media.TimeRange{Start: start, End: max(start, min(a.End, b.End))}
}

// EstimateBytes returns the size of the part of span within times, assuming a steady bit rate.
func EstimateBytes(span store.Span, times media.TimeRange) int64 {
	shared := IntersectTimes(span.Time, times)
	return int64(math.Ceil(float64(span.Bytes) * float64(shared.End-shared.Start) / float64(span.Time.End-span.Time.Start)))
}

// AllTimes contains every capture time.
var AllTimes = media.TimeRange{Start: math.MinInt64, End: math.MaxInt64}

// ListSpanTimes returns the time range of each span of series.
func ListSpanTimes(spans store.SpanSet, series media.Series) (ranges []media.TimeRange) {
	for _, span := range spans.Overlapping(series.Sequences()) {
		ranges = append(ranges, span.Time)
	}
	return ranges
}

// WidenRanges returns ranges with margin added on both sides. A negative margin narrows them.
func WidenRanges(ranges []media.TimeRange, margin time.Duration) (widened []media.TimeRange) {
	for _, r := range ranges {
		widened = append(widened, media.TimeRange{Start: r.Start.Add(-margin), End: r.End.Add(margin)})
	}
	return widened
}

// ListTimesBefore returns one range with all times before end.
func ListTimesBefore(end media.Timestamp) []media.TimeRange {
	return []media.TimeRange{{Start: math.MinInt64, End: end}}
}

// SubtractRanges returns the parts of times that are in ranges and not in excluded.
func SubtractRanges(times media.TimeRange, ranges, excluded []media.TimeRange) []media.TimeRange {
	const inside, outside State = "inside", "outside"
	rules := []timelineRule{{outside, true, excluded}, {inside, true, ranges}, {outside, true, []media.TimeRange{times}}}
	return ListTimes(applyRules(times, rules), inside)
}
