package store

import (
	"encoding/binary"
	"errors"
	"math"
	"slices"

	"example.com/fieldcam/internal/media"
)

// Index keys are a prefix byte and big-endian 64-bit fields, and so are values, apart from spans
// and fixes:
//
//	's' segment                    -> extent count
//	'c' camera                     -> expired-before time, spans of all indexed frames
//	'e' camera                     -> sequences, stated times and bounds of each estimate
//	'r' camera, end sequence       -> segment, its extent count, first extent index, extent count, span
//	'f' camera, minute, segment    -> fixes
//	'b' minute, camera, segment    -> south-west and north-east corners of those fixes
const (
	prefixSegment   = 's'
	prefixCamera    = 'c'
	prefixEstimates = 'e'
	prefixRun       = 'r'
	prefixFixes     = 'f'
	prefixBounds    = 'b'
)

func encodeKey(prefix byte, fields ...uint64) []byte { return appendFields([]byte{prefix}, fields...) }

func appendFields(buffer []byte, fields ...uint64) []byte {
	for _, field := range fields {
		buffer = binary.BigEndian.AppendUint64(buffer, field)
	}
	return buffer
}

func getField(data []byte, index int) uint64 { return binary.BigEndian.Uint64(data[8*index:]) }

// cameraRecord is what one directory holds of one camera.
type cameraRecord struct {
	spans     SpanSet
	estimates Estimates
	// expiredBefore is the end of the newest footage that retention deleted.
	expiredBefore media.Timestamp
}

func (r cameraRecord) encode() []byte {
	return appendSpans(appendFields(nil, uint64(r.expiredBefore)), r.spans)
}

type cameraRecords map[media.CameraID]cameraRecord

func (c cameraRecords) addExtents(extents []extent) {
	for i := range extents {
		record := c[extents[i].camera]
		record.spans = record.spans.Add(extents[i].Span)
		c[extents[i].camera] = record
	}
	c.addEstimates(extents)
}

func (c cameraRecords) addEstimates(extents []extent) {
	for i := range extents {
		if e := &extents[i]; e.timeSource == timeEstimated {
			record := c[e.camera]
			record.estimates = record.estimates.addExtent(e)
			c[e.camera] = record
		}
	}
}

// deletion lists extents that are corrupt or, with isExpired, past their retention period.
type deletion struct {
	extents   []extent
	isExpired bool
}

func (c cameraRecords) applyDeletion(deleted deletion) {
	for _, e := range deleted.extents {
		record := c[e.camera]
		removed := e.Span
		if deleted.isExpired {
			removed.Time.End = findEarliestSuccessor(record.spans, removed)
		}
		record.spans = record.spans.Remove(removed)
		record.estimates = slices.DeleteFunc(record.estimates, func(estimate Estimate) bool {
			return len(record.spans.Overlapping(estimate.Sequences)) == 0
		})
		if deleted.isExpired {
			record.expiredBefore = max(record.expiredBefore, e.Time.End)
		}
		c[e.camera] = record
	}
}

// findEarliestSuccessor bounds the times of the frames that follow removed in its span. A position can overtake pictures by up to
// MaxFrameInterval, so it may expire while a hold keeps a picture with a later sequence.
func findEarliestSuccessor(spans SpanSet, removed Span) media.Timestamp {
	rest, _ := spans.Find(removed.Sequences.End)
	if start := max(removed.Video.End, removed.Time.End.Add(-MaxFrameInterval)); rest.HasVideo() && start < rest.Video.End {
		return start
	}
	return removed.Time.End
}

// loadCameras reads the record of every camera.
func (x *index) loadCameras() (cameraRecords, error) {
	records := cameraRecords{}
	var parseErr error
	err := x.viewPartial([]byte{prefixCamera}, []byte{prefixCamera + 1}, func(key, value []byte) bool {
		record := cameraRecord{expiredBefore: media.Timestamp(getField(value, 0))}
		parseErr = record.spans.UnmarshalBinary(value[8:])
		records[media.CameraID(getField(key[1:], 0))] = record
		return parseErr == nil
	})
	estimatesErr := x.viewPartial([]byte{prefixEstimates}, []byte{prefixEstimates + 1}, func(key, value []byte) bool {
		camera := media.CameraID(getField(key[1:], 0))
		record := records[camera]
		record.estimates = parseEstimates(value)
		records[camera] = record
		return true
	})
	return records, errors.Join(err, parseErr, estimatesErr)
}

// listTables returns the tables of up to limit indexed segments, in order, starting at first.
func (x *index) listTables(first segmentID, limit int) ([]tableID, error) {
	return listTables(x.view, first, limit)
}

func listTables(view func(start, end []byte, visit func(key, value []byte) bool) error, first segmentID, limit int) (ids []tableID, err error) {
	err = view(encodeKey(prefixSegment, uint64(first)), []byte{prefixSegment + 1}, func(key, value []byte) bool {
		ids = append(ids, tableID{segmentID(getField(key[1:], 0)), int(getField(value, 0))})
		return len(ids) < limit
	})
	return ids, err
}

// runEntry locates the extents of a run in a table file.
type runEntry struct {
	Span
	table                   tableID
	firstIndex, extentCount int
}

func (r runEntry) encode() []byte {
	return appendSpan(appendFields(nil, uint64(r.table.segment), uint64(r.table.extentCount), uint64(r.firstIndex),
		uint64(r.extentCount)), r.Span)
}

// visitRuns calls visit, until it returns false, for each run of camera that overlaps sequences.
func (x *index) visitRuns(camera media.CameraID, sequences media.SequenceRange, visit func(runEntry) bool) error {
	start := encodeKey(prefixRun, uint64(camera), uint64(min(sequences.Start, math.MaxUint64-1))+1)
	return x.view(start, encodeKey(prefixRun, uint64(camera)+1), func(_, value []byte) bool {
		entry := runEntry{
			table:       tableID{segmentID(getField(value, 0)), int(getField(value, 1))},
			firstIndex:  int(getField(value, 2)),
			extentCount: int(getField(value, 3)),
			Span:        parseSpan(value[32:]),
		}
		return entry.Sequences.Start < sequences.End && visit(entry)
	})
}

// deriveEntries returns all index entries of a table that is sorted by sequence, except camera
// records. A table without extents has none.
func deriveEntries(t table) indexUpdate {
	entries := indexUpdate{}
	if len(t.extents) == 0 {
		return entries
	}
	entries[string(encodeKey(prefixSegment, uint64(t.segment)))] = appendFields(nil, uint64(len(t.extents)))
	for r := range splitRuns(t.segment, t.extents) {
		entries[string(encodeKey(prefixRun, uint64(r.camera), uint64(r.Sequences.End)))] = runEntry{r.Span, t.id(), r.firstIndex,
			len(r.extents)}.encode()
	}
	addPositionEntries(entries, t)
	return entries
}

// replaceTable atomically replaces the entries of previous with those of next. Either table may be
// empty. deleted holds the extents whose frames are in previous and not in next.
func (x *index) replaceTable(previous, next table, deleted deletion) error {
	update := deriveEntries(next)
	for key := range deriveEntries(previous) {
		if _, isReplaced := update[key]; !isReplaced {
			update[key] = nil
		}
	}
	records, err := x.loadCameras()
	if err != nil {
		return err
	}
	records.addEstimates(next.extents)
	records.applyDeletion(deleted)
	if len(previous.extents) == 0 {
		records.addExtents(next.extents)
	}
	for _, changed := range [][]extent{deleted.extents, next.extents} {
		for i := range changed {
			if camera := changed[i].camera; i == 0 || camera != changed[i-1].camera {
				update[string(encodeKey(prefixCamera, uint64(camera)))] = records[camera].encode()
				update[string(encodeKey(prefixEstimates, uint64(camera)))] = records[camera].estimates.encode()
			}
		}
	}
	return x.applyUpdate(update)
}
