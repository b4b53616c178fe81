package spool

import (
	"math"
	"slices"

	"example.com/fieldcam/internal/media"
)

// binding gives the frames [First, End) of a log consecutive sequences from Sequence. A binding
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

// Incarnation returns the incarnation of the current run's new frames of the main series, or zero before Bind.
func (s *Spool) Incarnation() media.Incarnation {
	if bindings := s.current.Logs[media.SeriesMain].Bindings; len(bindings) > 0 {
		return bindings[len(bindings)-1].Sequence.Incarnation()
	}
	return 0
}

// Bind numbers the frames of each series in a newly issued incarnation: first those of earlier runs that have no
// sequence, then the current run's from firstUnsent on, including its future frames. One sequence stays unused between
// two runs, so that consecutive sequences always name consecutive frames of one run.
func (s *Spool) Bind(incarnation media.Incarnation, firstUnsent [media.SeriesCount]uint32) {
	var counters [media.SeriesCount]uint32
	for l := range s.state.allLogs {
		next := binding{End: l.FrameCount, Sequence: media.NewSequence(incarnation.WithSeries(l.series), counters[l.series])}
		if last := len(l.Bindings) - 1; last >= 0 {
			if l.run == s.current {
				l.Bindings[last].End = firstUnsent[l.series]
			}
			next.First = l.Bindings[last].End
		}
		if l.run == s.current {
			next.End = uint32(min(uint64(next.First)+uint64(math.MaxUint32-counters[l.series]), maxRunFrames))
		}
		if next.First < next.End {
			l.Bindings = append(slices.DeleteFunc(l.Bindings, func(b binding) bool { return b.First == b.End }), next)
			counters[l.series] += next.End - next.First + 1
		}
	}
	s.sendableStale, s.stateDirty = true, true
}

// FindSequence returns the sequence of a frame of the current run, or zero before Bind.
func (s *Spool) FindSequence(series media.Series, index uint32) media.Sequence {
	for _, b := range s.current.Logs[series].Bindings {
		if index < b.End {
			return b.toSequence(index)
		}
	}
	return 0
}

// FindFrame returns the run and the index of the frame that has sequence.
func (s *Spool) FindFrame(sequence media.Sequence) (id media.RunID, index uint32, ok bool) {
	l, index := s.findLog(sequence)
	if l == nil {
		return 0, 0, false
	}
	return l.run.ID, index, true
}

func (s *Spool) findLog(sequence media.Sequence) (*frameLog, uint32) {
	for _, r := range s.state.Runs {
		l := &r.Logs[sequence.Series()]
		for _, b := range l.Bindings {
			if indexes := b.toIndexes(sequence.ToRange()); indexes.Len() > 0 {
				return l, uint32(indexes.Start)
			}
		}
	}
	return nil, 0
}

// Sendable returns the pending frames that have a sequence and are not known to be withheld, refused or
// unreadable. The set is valid until the next call of Sendable.
func (s *Spool) Sendable() media.SequenceSet {
	if !s.sendableStale {
		return s.sendable
	}
	s.sendable, s.sendableStale = s.sendable[:0], false
	for l := range s.state.allLogs {
		excluded := slices.Concat(l.withheld, l.refused)
		for _, b := range l.Bindings {
			for _, indexes := range l.pending {
				s.sendable.Add(b.toSequences(indexes))
			}
			for _, indexes := range excluded {
				s.sendable.Remove(b.toSequences(indexes))
			}
		}
	}
	for _, unreadable := range s.unreadable {
		for _, b := range unreadable.log.Bindings {
			s.sendable.Remove(b.toSequences(unreadable.indexes()))
		}
	}
	return s.sendable
}
