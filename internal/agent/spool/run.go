package spool

import (
	"slices"
	"sort"

	"example.com/fieldcam/internal/media"
)

// run is the frames that one agent process captured. The state file holds its exported fields.
type run struct {
	// Number orders the runs of a spool.
	Number     uint32          `cbor:"1,keyasint"`
	ID         media.RunID     `cbor:"2,keyasint"`
	WrappedKey []byte          `cbor:"3,keyasint"`
	Correction *TimeCorrection `cbor:"8,keyasint"`
	// StreamKeyID identifies the stream key that the run had, and LastContact is the latest known
	// cluster time at which it, or a run before it, had a session.
	StreamKeyID uint64          `cbor:"9,keyasint"`
	LastContact media.Timestamp `cbor:"10,keyasint"`
	// FormerKeys are the keys before that one, oldest first.
	FormerKeys []formerKey `cbor:"21,keyasint,omitempty"`
	// EndedBefore is the start of the first later run that reached the cluster, in cluster time, or zero.
	// Stored states may have the keys 11 and 15 to 17 with other meanings.
	EndedBefore media.Timestamp `cbor:"12,keyasint"`
	AlertMarks  []alertMark     `cbor:"30,keyasint,omitempty"`
	// Logs is indexed by series. Format version 1 has only the main series, with its keys among those of the run.
	Logs [media.SeriesCount]frameLog `cbor:"13,keyasint"`
}

// frameLog is the frames of one series of a run. An index is the number of earlier frames in the log.
type frameLog struct {
	// Bindings cover consecutive index ranges from 0. Frames after the last one have no sequence.
	Bindings []binding `cbor:"4,keyasint,omitempty"`
	// ReleasedBelow is an index below which no frame was pending when the state was saved.
	ReleasedBelow uint32 `cbor:"5,keyasint,omitempty"`
	// Released lists later frames that were not pending then, in the encoding of appendIndexRanges.
	Released []byte `cbor:"18,keyasint,omitempty"`
	// OmittedCounts has the first index and the omittedCount of each compacted segment.
	OmittedCounts [][2]uint32 `cbor:"20,keyasint,omitempty"`
	// StartTime and EndTime are the capture times of the first and the last frame.
	StartTime  spooledTime `cbor:"6,keyasint,omitzero"`
	EndTime    spooledTime `cbor:"7,keyasint,omitzero"`
	FrameCount uint32      `cbor:"14,keyasint,omitempty"`
	Gaps       []gap       `cbor:"15,keyasint,omitempty"`
	// Unwritten describes the pending frames that a full or failed disk kept in memory when the state was saved.
	Unwritten         []gap `cbor:"19,keyasint,omitempty"`
	Version2Unwritten gap   `cbor:"16,keyasint,omitzero"`
	// StoredCount is the number of pending frames in segments when the spool was closed. It is zero in any other save, since
	// segments are removed without one.
	StoredCount uint32 `cbor:"22,keyasint,omitempty"`

	run    *run
	series media.Series
	// pending is a set of indexes, not of sequences. withheld and refused are subsets of it.
	pending, withheld, refused media.SequenceSet
	segments                   []*segment // in index order, not overlapping
	// unscanned is true if any segment is, so that pending may be incomplete.
	unscanned bool
}

// linkLogs completes a run that was just created or decoded.
func (r *run) linkLogs() *run {
	for series := range r.Logs {
		r.Logs[series].run, r.Logs[series].series = r, media.Series(series)
	}
	return r
}

func (r *run) isEmpty() bool {
	return len(r.AlertMarks) == 0 && !slices.ContainsFunc(r.Logs[:], func(l frameLog) bool { return len(l.segments) > 0 || len(l.Gaps) > 0 })
}

// allLogs yields every series of every run, oldest run first.
func (s *state) allLogs(yield func(*frameLog) bool) {
	for _, r := range s.Runs {
		for series := range r.Logs {
			if !yield(&r.Logs[series]) {
				return
			}
		}
	}
}

func newIndexRange(first, end uint32) media.SequenceRange {
	return media.SequenceRange{Start: media.Sequence(first), End: media.Sequence(end)}
}

func (l *frameLog) removePending(indexes media.SequenceRange) {
	l.pending.Remove(indexes)
	l.withheld.Remove(indexes)
	l.refused.Remove(indexes)
}

// listReleased returns the indexes that are not pending.
func (l *frameLog) listReleased(indexes media.SequenceRange) media.SequenceSet {
	released := media.NewSequenceSet(indexes)
	for _, pending := range l.pending.Intersect(indexes) {
		released.Remove(pending)
	}
	return released
}

// countStoredFrames returns the number of pending frames that segments hold.
func (l *frameLog) countStoredFrames() (count uint32) {
	for _, stored := range l.segments {
		count += uint32(l.pending.Intersect(stored.indexes()).Count())
	}
	return count
}

// searchSegments returns the position of the first segment that ends after index.
func (l *frameLog) searchSegments(index uint32) int {
	return sort.Search(len(l.segments), func(i int) bool { return l.segments[i].end > index })
}

// findSegment returns the segment that holds index, or nil.
func (l *frameLog) findSegment(index uint32) *segment {
	if i := l.searchSegments(index); i < len(l.segments) && l.segments[i].first <= index {
		return l.segments[i]
	}
	return nil
}

// estimatePendingBytes counts each pending frame of scope that is on disk at its segment's mean frame size.
func (l *frameLog) estimatePendingBytes(scope media.SequenceRange) int64 {
	var total int64
	for _, indexes := range l.pending.Intersect(scope) {
		first, end := uint32(indexes.Start), uint32(indexes.End)
		for _, s := range l.segments[l.searchSegments(first):] {
			if s.first >= end {
				break
			}
			total += s.size * int64(min(end, s.end)-max(first, s.first)) / int64(max(s.countStoredFrames(), 1))
		}
	}
	return total
}
