package spool

import (
	"math"

	"example.com/fieldcam/internal/media"
)

// binding gives the frames [First, End) of a run consecutive sequences from Sequence. A binding
// that a run makes for itself has no end, and is the last one in its incarnation. So however many of
// the run's frames survive a crash, no sequence can name two frames.
type binding struct {
	First    uint32         `cbor:"1,keyasint"`
	End      uint32         `cbor:"2,keyasint"`
	Sequence media.Sequence `cbor:"3,keyasint"`
}

func (b binding) toSequence(index uint32) media.Sequence {
	return b.Sequence + media.Sequence(index-b.First)
}

// toIndexes returns the indexes that b gives a sequence in sequences.
func (b binding) toIndexes(sequences media.SequenceRange) media.SequenceRange {
	start, end := max(sequences.Start, b.Sequence), min(sequences.End, b.toSequence(b.End))
	if start >= end {
		return media.SequenceRange{}
	}
	return newIndexRange(b.First+uint32(start-b.Sequence), b.First+uint32(end-b.Sequence))
}

// toSequences returns the sequences that b gives to indexes.
func (b binding) toSequences(indexes media.SequenceRange) media.SequenceRange {
	first, end := max(uint32(indexes.Start), b.First), min(uint32(indexes.End), b.End)
	if first >= end {
		return media.SequenceRange{}
	}
	return media.SequenceRange{Start: b.toSequence(first), End: b.toSequence(end)}
}

// Incarnation returns the incarnation of the current run's new frames, or zero before Bind.
func (s *Spool) Incarnation() media.Incarnation {
	if bindings := s.current.Bindings; len(bindings) > 0 {
		return bindings[len(bindings)-1].Sequence.Incarnation()
	}
	return 0
}

// Bind numbers frames in a newly issued incarnation: first those of earlier runs that have no
// sequence, then the current run's from firstUnsent on, including its future frames.
func (s *Spool) Bind(incarnation media.Incarnation, firstUnsent uint32) {
	next := media.NewSequence(incarnation, 0)
	for _, r := range s.state.Runs[:len(s.state.Runs)-1] {
		var first uint32
		if len(r.Bindings) > 0 {
			first = r.Bindings[len(r.Bindings)-1].End
		}
		if first < r.frameCount {
			r.Bindings = append(r.Bindings, binding{first, r.frameCount, next})
			next += media.Sequence(r.frameCount - first)
		}
	}
	if bindings := s.current.Bindings; len(bindings) > 0 {
		bindings[len(bindings)-1].End = firstUnsent
	}
	end := uint32(min(uint64(firstUnsent)+uint64(math.MaxUint32-next.Counter()), maxRunFrames))
	s.current.Bindings = append(s.current.Bindings, binding{firstUnsent, end, next})
	s.sendableStale, s.stateDirty = true, true
}

// FindSequence returns the sequence of a frame of the current run, or zero before Bind.
func (s *Spool) FindSequence(index uint32) media.Sequence {
	for _, b := range s.current.Bindings {
		if index < b.End {
			return b.toSequence(index)
		}
	}
	return 0
}

// FindFrame returns the run and the index of the frame that has sequence.
func (s *Spool) FindFrame(sequence media.Sequence) (id media.RunID, index uint32, ok bool) {
	r, index := s.findRun(sequence)
	if r == nil {
		return 0, 0, false
	}
	return r.ID, index, true
}

func (s *Spool) findRun(sequence media.Sequence) (*run, uint32) {
	for _, r := range s.state.Runs {
		for _, b := range r.Bindings {
			if indexes := b.toIndexes(sequence.ToRange()); indexes.Len() > 0 {
				return r, uint32(indexes.Start)
			}
		}
	}
	return nil, 0
}

// Sendable returns the pending frames that have a sequence and are not known to be withheld or
// unreadable. The set is valid until the next call of Sendable.
func (s *Spool) Sendable() media.SequenceSet {
	if !s.sendableStale {
		return s.sendable
	}
	s.sendable, s.sendableStale = s.sendable[:0], false
	for _, r := range s.state.Runs {
		for _, b := range r.Bindings {
			for _, indexes := range r.pending {
				s.sendable.Add(b.toSequences(indexes))
			}
			for _, indexes := range r.withheld {
				s.sendable.Remove(b.toSequences(indexes))
			}
		}
	}
	for _, unreadable := range s.unreadable {
		for _, b := range unreadable.run.Bindings {
			s.sendable.Remove(b.toSequences(unreadable.indexes()))
		}
	}
	return s.sendable
}
