package media

import "fmt"

// CameraID names a camera. The cluster assigns it, starting at 1, and never reuses it.
type CameraID uint32

// Epoch numbers the successive owners and configurations of one camera, starting at 1.
type Epoch uint32

// RunID is drawn at random each time an agent starts.
type RunID uint64

// SpoolID is drawn at random when a spool is created.
type SpoolID uint64

// Incarnation is the high half of a Sequence. One process owns an epoch, so it issues unique, rising
// incarnations without a write to the control state. It issues them in SeriesMain, and an agent run
// derives those of its other series with WithSeries. Zero means that none has been issued.
//
//	| series (2 bits) | epoch that issued it (22) | index in that epoch (8) |
type Incarnation uint32

// Limits of the two parts of an Incarnation.
const (
	MaxEpoch            Epoch = 1<<22 - 1
	MaxIncarnationIndex       = 1<<8 - 1
)

const seriesShift = 30

// NewIncarnation returns the incarnation of SeriesMain with the given index in epoch.
func NewIncarnation(epoch Epoch, index uint8) Incarnation {
	return Incarnation(epoch)<<8 | Incarnation(index)
}

// Epoch returns the epoch that issued i.
func (i Incarnation) Epoch() Epoch { return Epoch(i>>8) & MaxEpoch }

// Series returns the series that i numbers.
func (i Incarnation) Series() Series { return Series(i >> seriesShift) }

// WithSeries returns the incarnation that numbers series in the same agent run as i, or zero if i is zero.
func (i Incarnation) WithSeries(series Series) Incarnation {
	if i == 0 {
		return 0
	}
	return Incarnation(series)<<seriesShift | i&(1<<seriesShift-1)
}

// Sequence names one frame of one camera for ever: an Incarnation in the high 32 bits and a counter
// in the low 32. The counters of each series start at 0 and are consecutive. Each series has its own part
// of the number space, so acks, the store and repair treat all alike; only sequences of one series are ordered.
// Zero means no frame. Values exceed 2^53, so JSON carries them as decimal strings.
type Sequence uint64

// NewSequence returns the sequence with the given counter in incarnation.
func NewSequence(incarnation Incarnation, counter uint32) Sequence {
	return Sequence(incarnation)<<32 | Sequence(counter)
}

// Incarnation returns the high half of s.
func (s Sequence) Incarnation() Incarnation { return Incarnation(s >> 32) }

// Series returns the series to which s belongs.
func (s Sequence) Series() Series { return s.Incarnation().Series() }

// Counter returns the low half of s.
func (s Sequence) Counter() uint32 { return uint32(s) }

// ToRange returns the range that contains only s.
func (s Sequence) ToRange() SequenceRange { return SequenceRange{s, s + 1} }

// SequenceRange is the half-open range [Start, End).
type SequenceRange struct {
	Start Sequence `json:"start,string" cbor:"1,keyasint"`
	End   Sequence `json:"end,string" cbor:"2,keyasint"`
}

// Len returns the number of sequences in r.
func (r SequenceRange) Len() uint64 { return uint64(max(r.End, r.Start) - r.Start) }

// Contains reports whether sequence is in r.
func (r SequenceRange) Contains(sequence Sequence) bool {
	return r.Start <= sequence && sequence < r.End
}

func (r SequenceRange) String() string { return fmt.Sprintf("[%d, %d)", r.Start, r.End) }
