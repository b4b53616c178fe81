package spool

import (
	"sort"

	"example.com/fieldcam/internal/media"
)

// run is the frames that one agent process captured. The state file holds its exported fields.
type run struct {
	// Number orders the runs of a spool.
	Number    uint32      `cbor:"1,keyasint"`
	ID        media.RunID `cbor:"2,keyasint"`
	SealedKey []byte      `cbor:"3,keyasint"`
	// Bindings cover consecutive index ranges from 0. Frames after the last one have no sequence.
	Bindings []binding `cbor:"4,keyasint"`
	// ReleasedBelow is an index below which no frame was pending when the state was saved.
	ReleasedBelow uint32 `cbor:"5,keyasint"`
	// StartTime and EndTime are the capture times of the first and the last frame.
	StartTime  spooledTime     `cbor:"6,keyasint"`
	EndTime    spooledTime     `cbor:"7,keyasint"`
	Correction *TimeCorrection `cbor:"8,keyasint"`
	// StreamKeyID identifies the stream key that the run had, and LastContact is the latest known
	// cluster time at which it, or a run before it, had a session.
	StreamKeyID uint64          `cbor:"9,keyasint"`
	LastContact media.Timestamp `cbor:"10,keyasint"`
	// EndedBefore is the start of the first later run that reached the cluster, in cluster time, or zero.
	// Stored states may have a key 11 with another meaning.
	EndedBefore media.Timestamp `cbor:"12,keyasint"`

	frameCount uint32
	// pending and withheld are sets of indexes, not of sequences.
	pending  media.SequenceSet
	withheld media.SequenceSet
	segments []*segment // in index order, not overlapping
	// unscanned is true if any segment is, so that pending may be incomplete.
	unscanned bool
}

func newIndexRange(first, end uint32) media.SequenceRange {
	return media.SequenceRange{Start: media.Sequence(first), End: media.Sequence(end)}
}

// searchSegments returns the position of the first segment that ends after index.
func (r *run) searchSegments(index uint32) int {
	return sort.Search(len(r.segments), func(i int) bool { return r.segments[i].end > index })
}

// findSegment returns the segment that holds index, or nil.
func (r *run) findSegment(index uint32) *segment {
	if i := r.searchSegments(index); i < len(r.segments) && r.segments[i].first <= index {
		return r.segments[i]
	}
	return nil
}

// estimatePendingBytes counts each pending frame on disk at its segment's mean frame size.
func (r *run) estimatePendingBytes() int64 {
	var total int64
	for _, indexes := range r.pending {
		first, end := uint32(indexes.Start), uint32(indexes.End)
		for _, s := range r.segments[r.searchSegments(first):] {
			if s.first >= end {
				break
			}
			total += s.size * int64(min(end, s.end)-max(first, s.first)) / int64(max(s.end-s.first, 1))
		}
	}
	return total
}
