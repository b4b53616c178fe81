package footage

import (
	"slices"

	"example.com/fieldcam/internal/media"
	"example.com/fieldcam/internal/store"
)

// Excerpt is what the last comparisons of inventories knew of one camera. Its slices must not be modified.
type Excerpt struct {
	Readable      store.SpanSet   `cbor:"1,keyasint,omitempty"`
	Missing       store.SpanSet   `cbor:"2,keyasint,omitempty"`
	ExpiredBefore media.Timestamp `cbor:"3,keyasint,omitempty"`
	Estimates     store.Estimates `cbor:"4,keyasint,omitempty"`
	// IsPartial is set if a subcluster that may know more has not answered.
	IsPartial bool
}

// HasFootage reports whether any frame is known to have been stored and not deleted.
func (e Excerpt) HasFootage() bool { return len(e.Readable)+len(e.Missing) > 0 }

// Merge returns the union of e and other, and modifies neither.
func (e Excerpt) Merge(other Excerpt) Excerpt {
	readable := slices.Clone(e.Readable).Add(other.Readable...)
	return Excerpt{
		Readable: readable, Missing: slices.Clone(e.Missing).Add(other.Missing...).Remove(readable...),
		ExpiredBefore: max(e.ExpiredBefore, other.ExpiredBefore), Estimates: slices.Concat(e.Estimates, other.Estimates),
		IsPartial: e.IsPartial || other.IsPartial,
	}
}

// ListKeptEstimatedTimes returns the stated times of the estimated video on the nodes that arrived after expiredBefore.
func (e Excerpt) ListKeptEstimatedTimes(expiredBefore media.Timestamp) (kept []media.TimeRange) {
	for _, estimate := range e.Estimates {
		for _, times := range ListSpanTimes(e.Readable.Overlapping(estimate.Sequences), media.SeriesMain) {
			if estimate.Bounds.End > expiredBefore && times.Overlaps(estimate.Stated) {
				kept = append(kept, IntersectTimes(times, estimate.Stated))
			}
		}
	}
	return kept
}
