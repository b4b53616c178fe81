package media

import "fmt"

// CameraID names a camera. The cluster assigns it, starting at 1, and never reuses it.
type CameraID uint32

// Epoch numbers the successive (owner, replica) pairs of one camera, starting at 1.
type Epoch uint32

// RunID is drawn at random each time an agent starts.
type RunID uint64

// SpoolID is drawn at random when a spool is created.
type SpoolID uint64

// Incarnation is the high half of a Sequence: the epoch that issued it (24 bits) and an index
// within that epoch (8 bits). One process owns an epoch, so it issues unique, rising incarnations
// without a write to the control state. Zero means that none has been issued.
type Incarnation uint32

// Limits of the two parts of an Incarnation.
const (
	MaxEpoch            Epoch = 1<<24 - 1
	MaxIncarnationIndex       = 1<<8 - 1
)

// NewIncarnation returns the incarnation with the given index in epoch.
func NewIncarnation(epoch Epoch, index uint8) Incarnation {
	return Incarnation(epoch)<<8 | Incarnation(index)
}

// Epoch returns the epoch that issued i.
func (i Incarnation) Epoch() Epoch { return Epoch(i >> 8) }

// Sequence names one frame of one camera for ever: an Incarnation in the high 32 bits and a counter
// in the low 32. Counters start at 0 and are consecutive. Zero means no frame. Values exceed 2^53,
// so JSON carries them as decimal strings.
type Sequence uint64

// NewSequence returns the sequence with the given counter in incarnation.
func NewSequence(incarnation Incarnation, counter uint32) Sequence {
	return Sequence(incarnation)<<32 | Sequence(counter)
}

// Incarnation returns the high half of s.
func (s Sequence) Incarnation() Incarnation { return Incarnation(s >> 32) }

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
