package archive

import (
	"iter"
	"math"

	"github.com/cockroachdb/pebble/v2"

	"example.com/fieldcam/internal/media"
	"example.com/fieldcam/internal/store"
)

func addSaturating(a, b uint64) uint64 { return a + min(b, math.MaxUint64-a) }

func (v *view) getCamera(camera media.CameraID) cameraRecord {
	record, _ := getValue[cameraRecord](v, encodeKey(prefixCamera, uint64(camera)))
	return record
}

func (v *view) listCameras() map[media.CameraID]cameraRecord {
	records := map[media.CameraID]cameraRecord{}
	for key, value := range v.scan(encodeKey(prefixCamera), encodeKey(prefixCamera+1), false) {
		records[media.CameraID(getField(key, 0))] = parseValue[cameraRecord](v, value)
	}
	return records
}

func (v *view) getObject(id ObjectID) (Object, bool) {
	return getValue[Object](v, id.encodeKey(prefixObject))
}

// scanByEnd yields the objects under prefix whose ID.End is in ends, in that order.
func (v *view) scanByEnd(prefix byte, camera media.CameraID, ends media.TimeRange) iter.Seq[*Object] {
	return func(yield func(*Object) bool) {
		start, end := encodeKey(prefix, uint64(camera), encodeTime(ends.Start)), encodeKey(prefix, uint64(camera), encodeTime(max(ends.Start, ends.End)))
		for _, value := range v.scan(start, end, false) {
			if !yield(new(parseValue[Object](v, value))) {
				return
			}
		}
	}
}

// scanRemaining is scanByEnd for a range of which most objects were deleted. It skips the days without any, and so the
// deletions that Pebble has not compacted yet.
func (v *view) scanRemaining(camera media.CameraID, ends media.TimeRange) iter.Seq[*Object] {
	return func(yield func(*Object) bool) {
		first, last := encodeDay(ends.Start), encodeDay(max(ends.Start, ends.End))
		for key := range v.scan(encodeKey(prefixDayCount, uint64(camera), first), encodeKey(prefixDayCount, uint64(camera), last+1), false) {
			start := getField(key, 1) * microsecondsPerDay
			day := media.TimeRange{Start: max(ends.Start, decodeTime(start)), End: min(ends.End, decodeTime(addSaturating(start, microsecondsPerDay)))}
			for object := range v.scanByEnd(prefixObject, camera, day) {
				if !yield(object) {
					return
				}
			}
		}
	}
}

// scanByTime yields the objects under prefix that may have frames within times, by ID.End.
func (v *view) scanByTime(prefix byte, camera media.CameraID, times media.TimeRange) iter.Seq[*Object] {
	return func(yield func(*Object) bool) {
		maxEnd := decodeTime(addSaturating(encodeTime(times.End), v.getCamera(camera).MaxObjectMicroseconds))
		for object := range v.scanByEnd(prefix, camera, media.TimeRange{Start: times.Start, End: maxEnd}) {
			if object.computeTimes().Overlaps(times) && !yield(object) {
				return
			}
		}
	}
}

func (v *view) parseSpan(data []byte) (span store.Span) {
	var spans store.SpanSet
	if v.recordError(spans.UnmarshalBinary(data)); len(spans) > 0 {
		return spans[0]
	}
	return span
}

// scanSpans yields the entries under prefix whose last sequence is in sequences.
func (v *view) scanSpans(prefix byte, camera media.CameraID, sequences media.SequenceRange, isReversed bool) iter.Seq2[[]byte, []byte] {
	return v.scan(encodeKey(prefix, uint64(camera), addSaturating(uint64(sequences.Start), 1)),
		encodeKey(prefix, uint64(camera), addSaturating(uint64(max(sequences.Start, sequences.End)), 1)), isReversed)
}

// scanRuns yields each span of an object that overlaps sequences, with its key.
func (v *view) scanRuns(camera media.CameraID, sequences media.SequenceRange) iter.Seq2[[]byte, store.Span] {
	return func(yield func([]byte, store.Span) bool) {
		end := media.Sequence(addSaturating(uint64(sequences.End), v.getCamera(camera).MaxRunLength))
		for key, value := range v.scanSpans(prefixRun, camera, media.SequenceRange{Start: sequences.Start, End: end}, false) {
			if span := v.parseSpan(value); span.Sequences.Start < sequences.End && !yield(key, span) {
				return
			}
		}
	}
}

// listRunsOf returns the spans that overlap sequences in the objects of one generation.
func (v *view) listRunsOf(g Generation, camera media.CameraID, sequences media.SequenceSet) (spans []store.Span) {
	const generationField = 4
	for _, r := range sequences {
		for key, span := range v.scanRuns(camera, r) {
			if Generation(getField(key, generationField)) == g {
				spans = append(spans, span)
			}
		}
	}
	return spans
}

// listObjects returns the objects that have frames in sequences.
func (v *view) listObjects(camera media.CameraID, sequences ...media.SequenceRange) (objects []Object) {
	isListed := map[string]bool{}
	for _, r := range sequences {
		for runKey := range v.scanRuns(camera, r) {
			if key := append([]byte{prefixObject}, runKey[1+2*8:]...); !isListed[string(key)] {
				object, _ := getValue[Object](v, key)
				objects, isListed[string(key)] = append(objects, object), true
			}
		}
	}
	return objects
}

// listUnion returns the spans of the union that overlap sequences, one or more sorted ranges. They share an
// iterator, since every comparison of inventories asks for all ranges of all cameras.
func (v *view) listUnion(camera media.CameraID, sequences ...media.SequenceRange) (spans store.SpanSet) {
	// No span continues into another incarnation.
	maxEnd := addSaturating(uint64(sequences[len(sequences)-1].End)|math.MaxUint32, 1)
	iterator, err := v.reader.NewIter(&pebble.IterOptions{UpperBound: encodeKey(prefixSpan, uint64(camera), maxEnd, 0)})
	if v.recordError(err); err != nil {
		return nil
	}
	var listedEnd media.Sequence
	for _, r := range sequences {
		start := encodeKey(prefixSpan, uint64(camera), addSaturating(uint64(max(r.Start, listedEnd)), 1))
		for isValid := iterator.SeekGE(start); isValid; isValid = iterator.Next() {
			span := v.parseSpan(iterator.Value())
			if span.Sequences.Start >= r.End {
				break
			}
			spans, listedEnd = append(spans, span), span.Sequences.End
		}
	}
	v.recordError(iterator.Close())
	return spans
}

// listSpansNear returns the frames of the days of times and, in each series, the nearest span on either side. Those
// neighbors explain a gap at the start or the end of times.
func (v *view) listSpansNear(camera media.CameraID, times media.TimeRange) (spans store.SpanSet) {
	var selected media.SequenceSet
	for series := range uint64(media.SeriesCount) {
		scanDays := func(first, end uint64, isReversed bool) iter.Seq2[[]byte, []byte] {
			return v.scan(encodeKey(prefixDay, uint64(camera), series, first), encodeKey(prefixDay, uint64(camera), series, end), isReversed)
		}
		first, end := encodeDay(times.Start), encodeDay(max(times.Start, times.End))+1
		for _, value := range scanDays(0, first, true) {
			selected.AddSequence(parseValue[media.SequenceRange](v, value).End - 1)
			break
		}
		for _, value := range scanDays(first, end, false) {
			selected.Add(parseValue[media.SequenceRange](v, value))
		}
		for _, value := range scanDays(end, math.MaxUint64, false) {
			selected.AddSequence(parseValue[media.SequenceRange](v, value).Start)
			break
		}
	}
	for _, sequences := range selected {
		for _, span := range v.scanRuns(camera, sequences) {
			spans = spans.Add(span)
		}
	}
	return spans
}
