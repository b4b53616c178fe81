package store

import (
	"fmt"
	"slices"
	"sort"
	"time"

	"example.com/fieldcam/internal/media"
)

const (
	// MaxFrameInterval is the longest step in capture time between two frames of one Span.
	MaxFrameInterval = media.MaxFrameInterval
	// maxSpansSplitByTime bounds the SpanSet of a camera whose frames are all far apart in time. A
	// larger set merges consecutive sequences across pauses of up to maxMergedPause.
	maxSpansSplitByTime = 4096
	maxMergedPause      = time.Minute
	spanSize            = 56
)

// Span summarizes frames of one camera that have consecutive sequences and continuous capture
// times. Days of uninterrupted footage are a single Span.
type Span struct {
	Sequences media.SequenceRange
	// Time contains the capture times of all frames, and Video those of the video frames. Video is
	// zero if there are none.
	Time, Video media.TimeRange
	// Bytes is the encoded size of the frames. It is prorated when a span is cut.
	Bytes int64
}

// NewSpan returns the span of one frame. That of an event covers the gap that it explains, so that a hold on
// the gap keeps it.
func NewSpan(frame *media.Frame) Span {
	span := Span{
		Sequences: frame.Sequence.ToRange(),
		Time:      frame.DescribedTimes(),
		Bytes:     int64(frame.EncodedSize()),
	}
	if frame.Track.IsVideo() {
		span.Video = span.Time
	}
	return span
}

// HasVideo reports whether s contains a video frame.
func (s Span) HasVideo() bool { return s.Video.Start < s.Video.End }

// isContinuedBy reports whether next follows s in both sequence and time.
func (s Span) isContinuedBy(next Span) bool {
	if s.Sequences.End != next.Sequences.Start || next.Time.Start.Sub(s.Time.End).Abs() > MaxFrameInterval {
		return false
	}
	return !s.HasVideo() || !next.HasVideo() || next.Video.Start.Sub(s.Video.End) <= MaxFrameInterval
}

// isResumedBy reports whether next follows s in sequence, and within maxMergedPause.
func (s Span) isResumedBy(next Span) bool {
	return s.Sequences.End == next.Sequences.Start && next.Time.Start.Sub(s.Time.End).Abs() <= maxMergedPause
}

// merge returns the union of two spans that overlap or are adjacent.
func (s Span) merge(other Span) Span {
	s.Bytes += other.Bytes - other.prorateBytes(s.Sequences)
	s.Sequences = joinSequences(s.Sequences, other.Sequences)
	s.Time = joinTimes(s.Time, other.Time)
	if !s.HasVideo() {
		s.Video = other.Video
	} else if other.HasVideo() {
		s.Video = joinTimes(s.Video, other.Video)
	}
	return s
}

func joinSequences(a, b media.SequenceRange) media.SequenceRange {
	return media.SequenceRange{Start: min(a.Start, b.Start), End: max(a.End, b.End)}
}

func joinTimes(a, b media.TimeRange) media.TimeRange {
	return media.TimeRange{Start: min(a.Start, b.Start), End: max(a.End, b.End)}
}

// prorateBytes estimates the size of the frames of s that are in sequences.
func (s Span) prorateBytes(sequences media.SequenceRange) int64 {
	shared := media.SequenceRange{Start: max(s.Sequences.Start, sequences.Start), End: min(s.Sequences.End, sequences.End)}
	return int64(float64(shared.Len()) / float64(s.Sequences.Len()) * float64(s.Bytes))
}

// cut returns the part of s with the given sequences, whose capture times lie within bounds.
func (s Span) cut(sequences media.SequenceRange, bounds media.TimeRange) Span {
	part := Span{Sequences: sequences, Bytes: max(s.prorateBytes(sequences), 1)}
	part.Time.Start = min(max(s.Time.Start, bounds.Start), s.Time.End-1)
	part.Time.End = max(min(s.Time.End, bounds.End), part.Time.Start+1)
	part.Video = media.TimeRange{Start: max(s.Video.Start, part.Time.Start), End: min(s.Video.End, part.Time.End)}
	if !part.HasVideo() {
		part.Video = media.TimeRange{}
	}
	return part
}

// appendSpan appends seven big-endian 64-bit integers: the start and end of Sequences, Time and
// Video, then Bytes.
func appendSpan(buffer []byte, s Span) []byte {
	return appendFields(buffer, uint64(s.Sequences.Start), uint64(s.Sequences.End), uint64(s.Time.Start), uint64(s.Time.End),
		uint64(s.Video.Start), uint64(s.Video.End), uint64(s.Bytes))
}

// parseSpan decodes the first spanSize bytes of data.
func parseSpan(data []byte) Span {
	return Span{Sequences: parseSequences(data), Time: parseTimes(data[16:]), Video: parseTimes(data[32:]), Bytes: int64(getField(data, 6))}
}

func parseSequences(data []byte) media.SequenceRange {
	return media.SequenceRange{Start: media.Sequence(getField(data, 0)), End: media.Sequence(getField(data, 1))}
}

func appendTimes(buffer []byte, times media.TimeRange) []byte {
	return appendFields(buffer, uint64(times.Start), uint64(times.End))
}

func parseTimes(data []byte) media.TimeRange {
	return media.TimeRange{Start: media.Timestamp(getField(data, 0)), End: media.Timestamp(getField(data, 1))}
}

// SpanSet is a set of frames of one camera, as spans that are sorted by sequence and disjoint. Add
// and Remove modify the backing array.
type SpanSet []Span

// Inventory maps cameras to sets of their frames.
type Inventory map[media.CameraID]SpanSet

// Add returns the union of s and spans.
func (s SpanSet) Add(spans ...Span) SpanSet {
	for _, span := range spans {
		first, last := s.findOverlap(span.Sequences)
		for _, member := range s[first:last] {
			span = span.merge(member)
		}
		if first == last && first > 0 && len(s) >= maxSpansSplitByTime && s[first-1].isResumedBy(span) {
			first--
			span = s[first].merge(span)
		}
		for ; first > 0 && s[first-1].isContinuedBy(span); first-- {
			span = s[first-1].merge(span)
		}
		for ; last < len(s) && span.isContinuedBy(s[last]); last++ {
			span = span.merge(s[last])
		}
		s = slices.Replace(s, first, last, span)
	}
	return s
}

// MergeShortPauses returns s with consecutive sequences merged across pauses of up to maxMergedPause.
func (s SpanSet) MergeShortPauses() (merged SpanSet) {
	for _, span := range s {
		if last := len(merged) - 1; last >= 0 && merged[last].isResumedBy(span) {
			merged[last] = merged[last].merge(span)
		} else {
			merged = append(merged, span)
		}
	}
	return merged
}

// ListSequences returns the sequences of s.
func (s SpanSet) ListSequences() (sequences media.SequenceSet) {
	for _, span := range s {
		sequences.Add(span.Sequences)
	}
	return sequences
}

// Remove returns s without the sequences of spans. The times of a removed span bound the times of
// what remains on either side of it.
func (s SpanSet) Remove(spans ...Span) SpanSet {
	for _, span := range spans {
		first, last := s.findOverlap(span.Sequences)
		if first == last {
			continue
		}
		remainders := make([]Span, 0, 2)
		if left := s[first]; left.Sequences.Start < span.Sequences.Start {
			remainders = append(remainders, left.cut(
				media.SequenceRange{Start: left.Sequences.Start, End: span.Sequences.Start},
				media.TimeRange{Start: left.Time.Start, End: span.Time.Start}))
		}
		if right := s[last-1]; right.Sequences.End > span.Sequences.End {
			remainders = append(remainders, right.cut(
				media.SequenceRange{Start: span.Sequences.End, End: right.Sequences.End},
				media.TimeRange{Start: span.Time.End, End: right.Time.End}))
		}
		s = slices.Replace(s, first, last, remainders...)
	}
	return s
}

// Overlapping returns the subslice of whole spans that share a sequence with sequences.
func (s SpanSet) Overlapping(sequences media.SequenceRange) SpanSet {
	first, last := s.findOverlap(sequences)
	return s[first:last:last]
}

// Find returns the span that contains sequence.
func (s SpanSet) Find(sequence media.Sequence) (Span, bool) {
	if found := s.Overlapping(sequence.ToRange()); len(found) > 0 {
		return found[0], true
	}
	return Span{}, false
}

// Bytes returns the total size of the spans.
func (s SpanSet) Bytes() (total int64) {
	for _, span := range s {
		total += span.Bytes
	}
	return total
}

func (s SpanSet) findOverlap(sequences media.SequenceRange) (first, last int) {
	first = sort.Search(len(s), func(i int) bool { return s[i].Sequences.End > sequences.Start })
	last = first
	for last < len(s) && s[last].Sequences.Start < sequences.End {
		last++
	}
	return first, last
}

// MarshalBinary implements encoding.BinaryMarshaler.
func (s SpanSet) MarshalBinary() ([]byte, error) { return appendSpans(nil, s), nil }

func appendSpans(buffer []byte, spans SpanSet) []byte {
	buffer = slices.Grow(buffer, len(spans)*spanSize)
	for _, span := range spans {
		buffer = appendSpan(buffer, span)
	}
	return buffer
}

// UnmarshalBinary implements encoding.BinaryUnmarshaler.
func (s *SpanSet) UnmarshalBinary(data []byte) error {
	if len(data)%spanSize != 0 {
		return fmt.Errorf("parse spans: size %d is not a multiple of %d: %w", len(data), spanSize, ErrCorrupt)
	}
	*s = make(SpanSet, 0, len(data)/spanSize)
	var previousEnd media.Sequence
	for encoded := range slices.Chunk(data, spanSize) {
		span := parseSpan(encoded)
		if span.Sequences.Len() == 0 || span.Sequences.Start < previousEnd {
			return fmt.Errorf("parse spans: range %v is empty or out of order: %w", span.Sequences, ErrCorrupt)
		}
		previousEnd = span.Sequences.End
		*s = append(*s, span)
	}
	return nil
}
