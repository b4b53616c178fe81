package archive

import (
	"cmp"
	"encoding/binary"
	"math"
	"slices"
	"time"

	"example.com/fieldcam/internal/media"
	"example.com/fieldcam/internal/store"
)

// Index keys are a prefix byte and big-endian 64-bit fields. An ID is camera, end time, generation and random number.
// Values are CBOR, apart from spans.
//
//	'h'                           -> indexState
//	'a' camera                    -> home, unless an earlier release has left only the cameraRecord
//	'c' camera                    -> cameraRecord
//	'o' ID                        -> Object
//	'x' ID                        -> Object, again, if it has estimates or lost frames
//	'r' camera, end sequence, ID  -> one span of that object
//	's' camera, end sequence      -> span of the union of all objects, merged across short pauses
//	'd' camera, series, day       -> sequences that contain the frames of that day
//	'n' camera, day               -> number of objects that end on that day
//	't' tombstone period, ID      -> true
//	'w'                           -> this node's deletionNotices
const (
	prefixNotices   = 'w'
	prefixState     = 'h'
	prefixHome      = 'a'
	prefixCamera    = 'c'
	prefixObject    = 'o'
	prefixException = 'x'
	prefixRun       = 'r'
	prefixSpan      = 's'
	prefixDay       = 'd'
	prefixDayCount  = 'n'
	prefixTombstone = 't'
)

const (
	// A tombstone lasts for one to two periods of manifestsPerPeriod, which is a month at 4,000 cameras and so outlasts
	// any delayed request.
	manifestsPerPeriod = 1 << 20
	// maxIndexedDays bounds the entries for a span, since an event can describe any length of time.
	maxIndexedDays     = 1000
	microsecondsPerDay = uint64(24 * time.Hour / time.Microsecond)
)

var allTimes = media.TimeRange{Start: math.MinInt64, End: math.MaxInt64}

// cameraRecord has the bounds at which a search among entries that are sorted by their ends can stop.
type cameraRecord struct {
	MaxObjectMicroseconds, MaxRunLength uint64
	// ExpiredBefore is the end of the newest deleted footage.
	ExpiredBefore media.Timestamp
}

func encodeKey(prefix byte, fields ...uint64) []byte {
	key := append(make([]byte, 0, 1+8*len(fields)), prefix)
	for _, field := range fields {
		key = binary.BigEndian.AppendUint64(key, field)
	}
	return key
}

func getField(key []byte, index int) uint64 { return binary.BigEndian.Uint64(key[1+8*index:]) }

// encodeTime preserves the order of negative times.
func encodeTime(t media.Timestamp) uint64 { return uint64(t) ^ 1<<63 }

func decodeTime(field uint64) media.Timestamp { return media.Timestamp(field ^ 1<<63) }

func encodeDay(t media.Timestamp) uint64 {
	return encodeTime(t) / microsecondsPerDay
}

func (id ObjectID) encodeKey(prefix byte, leading ...uint64) []byte {
	return encodeKey(prefix, append(leading, uint64(id.Camera), encodeTime(id.End), uint64(id.Generation), id.Random)...)
}

// applyManifest applies the next manifest of a log, or records a gap for nil.
func (t *transaction) applyManifest(g Generation, m *manifest) {
	if m == nil {
		m = &manifest{}
		t.state.GapCount++
	}
	cursor := t.state.Logs[g]
	cursor.Count, cursor.Policy = cursor.Count+1, cmp.Or(m.Policy, cursor.Policy)
	t.state.Logs[g] = cursor
	t.state.AppliedCount++
	period := t.state.getTombstonePeriod()
	if t.state.AppliedCount%manifestsPerPeriod == 0 {
		t.recordError(t.batch.DeleteRange(encodeKey(prefixTombstone), encodeKey(prefixTombstone, period-1), nil))
	}
	t.addHome(m.Home)
	for _, object := range m.Objects {
		if t.changed = append(t.changed, object.ID.Camera); t.assignHome(object.ID.Camera, m.Home) && !t.hasTombstone(object.ID, period) {
			object.Manifests = t.removeObject(object.ID).Manifests
			object.Manifests = append(object.Manifests, manifestID{Generation: g, Number: cursor.Count})
			if t.addObject(&object); len(object.Spans) > 0 {
				t.state.NewestObject = object.ID
			}
		}
	}
	for _, id := range m.Tombstones {
		home, exists := t.getHome(id.Camera)
		if !exists {
			home = m.Home
		}
		if t.changed = append(t.changed, id.Camera); !t.assignHome(id.Camera, home) {
			continue
		}
		t.removeObject(id)
		record := t.getCamera(id.Camera)
		record.ExpiredBefore = max(record.ExpiredBefore, id.End)
		t.setValue(encodeKey(prefixCamera, uint64(id.Camera)), record)
		t.setValue(id.encodeKey(prefixTombstone, period), true)
	}
}

func (s *indexState) getTombstonePeriod() uint64 { return 1 + s.AppliedCount/manifestsPerPeriod }

func (v *view) hasTombstone(id ObjectID, period uint64) bool {
	return slices.ContainsFunc([]uint64{period, period - 1}, func(period uint64) bool {
		_, exists := getValue[bool](v, id.encodeKey(prefixTombstone, period))
		return exists
	})
}

func (t *transaction) countObject(object *Object, sign int64) {
	totals := &t.state.Totals
	totals.Bytes, totals.ObjectCount = totals.Bytes+sign*object.Size, totals.ObjectCount+sign
	if len(object.Lost) > 0 {
		totals.MissingObjectCount += sign
	}
	key := encodeKey(prefixDayCount, uint64(object.ID.Camera), encodeDay(object.ID.End))
	if count, _ := getValue[int64](&t.view, key); count+sign == 0 {
		t.deleteKey(key)
	} else {
		t.setValue(key, count+sign)
	}
}

func (t *transaction) addObject(object *Object) {
	id, camera := object.ID, uint64(object.ID.Camera)
	t.countObject(object, 1)
	if t.setValue(id.encodeKey(prefixObject), object); len(object.Estimates)+len(object.Lost) > 0 {
		t.setValue(id.encodeKey(prefixException), object)
	}
	record := t.getCamera(id.Camera)
	record.MaxObjectMicroseconds = max(record.MaxObjectMicroseconds, uint64(id.End-object.computeTimes().Start))
	for _, span := range object.Spans {
		record.MaxRunLength = max(record.MaxRunLength, span.Sequences.Len())
		t.setSpan(id.encodeKey(prefixRun, camera, uint64(span.Sequences.End)), span)
		t.changeUnion(id.Camera, span.Sequences, func(union store.SpanSet) store.SpanSet { return union.Add(span) })
		for _, key := range listDayKeys(id.Camera, span) {
			sequences, _ := getValue[media.SequenceRange](&t.view, key)
			sequences = cmp.Or(sequences, span.Sequences)
			t.setValue(key, media.SequenceRange{Start: min(sequences.Start, span.Sequences.Start), End: max(sequences.End, span.Sequences.End)})
		}
	}
	t.setValue(encodeKey(prefixCamera, camera), record)
}

// removeObject returns the entry that it has removed, or the zero Object.
func (t *transaction) removeObject(id ObjectID) Object {
	object, exists := t.getObject(id)
	if !exists {
		return object
	}
	t.countObject(&object, -1)
	t.deleteKey(id.encodeKey(prefixObject))
	t.deleteKey(id.encodeKey(prefixException))
	for _, span := range object.Spans {
		t.deleteKey(id.encodeKey(prefixRun, uint64(id.Camera), uint64(span.Sequences.End)))
		unique := store.SpanSet{span}
		for _, duplicate := range t.scanRuns(id.Camera, span.Sequences) {
			unique = unique.Remove(duplicate)
		}
		t.changeUnion(id.Camera, span.Sequences, func(union store.SpanSet) store.SpanSet { return union.Remove(unique...) })
		for _, key := range listDayKeys(id.Camera, span) {
			if sequences, _ := getValue[media.SequenceRange](&t.view, key); len(t.listUnion(id.Camera, sequences)) == 0 {
				t.deleteKey(key)
			}
		}
	}
	return object
}

func listDayKeys(camera media.CameraID, span store.Span) (keys [][]byte) {
	for day := encodeDay(span.Time.End) + 1; day > encodeDay(span.Time.Start) && len(keys) < maxIndexedDays; day-- {
		keys = append(keys, encodeKey(prefixDay, uint64(camera), uint64(span.Sequences.Start.Series()), day-1))
	}
	return keys
}

func (t *transaction) setSpan(key []byte, span store.Span) {
	data, err := store.SpanSet{span}.MarshalBinary()
	t.recordError(cmp.Or(err, t.batch.Set(key, data, nil)))
}

// changeUnion replaces the spans of the union that overlap or adjoin sequences.
func (t *transaction) changeUnion(camera media.CameraID, sequences media.SequenceRange, change func(store.SpanSet) store.SpanSet) {
	union := t.listUnion(camera, media.SequenceRange{Start: max(sequences.Start, 1) - 1, End: max(sequences.End, sequences.End+1)})
	for _, span := range union {
		// Every object moves the end of a span. An ordinary deletion would burden scans until it reaches the last level.
		t.recordError(t.batch.SingleDelete(encodeKey(prefixSpan, uint64(camera), uint64(span.Sequences.End)), nil))
	}
	for _, span := range change(union).MergeShortPauses() {
		t.setSpan(encodeKey(prefixSpan, uint64(camera), uint64(span.Sequences.End)), span)
	}
}
