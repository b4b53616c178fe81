package media

import (
	"slices"
	"sort"
)

// SequenceSet is a set of sequences, kept as sorted ranges that are neither empty, overlapping nor
// adjacent. The zero value is empty. Add and Remove modify the backing array, so clone a set before
// sharing it. Build a set from untrusted ranges with NewSequenceSet.
type SequenceSet []SequenceRange

// NewSequenceSet returns the union of ranges, which may be in any order.
func NewSequenceSet(ranges ...SequenceRange) SequenceSet {
	var set SequenceSet
	for _, r := range ranges {
		set.Add(r)
	}
	return set
}

// Add inserts every sequence of r.
func (s *SequenceSet) Add(r SequenceRange) {
	if r.Len() == 0 {
		return
	}
	set := *s
	// Nearly all ranges arrive in order.
	if last := len(set) - 1; last < 0 || r.Start > set[last].End {
		*s = append(*s, r)
		return
	} else if r.Start == set[last].End {
		set[last].End = r.End
		return
	}
	first := sort.Search(len(set), func(i int) bool { return set[i].End >= r.Start })
	last := first
	for ; last < len(set) && set[last].Start <= r.End; last++ {
		r = SequenceRange{min(r.Start, set[last].Start), max(r.End, set[last].End)}
	}
	*s = slices.Replace(set, first, last, r)
}

// AddSequence inserts one sequence.
func (s *SequenceSet) AddSequence(sequence Sequence) { s.Add(sequence.ToRange()) }

// Remove deletes every sequence of r.
func (s *SequenceSet) Remove(r SequenceRange) {
	first, last := s.findOverlap(r)
	if first == last {
		return
	}
	set := *s
	remainders := make([]SequenceRange, 0, 2)
	if set[first].Start < r.Start {
		remainders = append(remainders, SequenceRange{set[first].Start, r.Start})
	}
	if set[last-1].End > r.End {
		remainders = append(remainders, SequenceRange{r.End, set[last-1].End})
	}
	*s = slices.Replace(set, first, last, remainders...)
}

// Contains reports whether sequence is in s.
func (s SequenceSet) Contains(sequence Sequence) bool {
	first, last := s.findOverlap(sequence.ToRange())
	return first < last
}

// Intersect returns a new set with the sequences of s that are in r.
func (s SequenceSet) Intersect(r SequenceRange) SequenceSet {
	first, last := s.findOverlap(r)
	var result SequenceSet
	for _, member := range s[first:last] {
		result = append(result, SequenceRange{max(member.Start, r.Start), min(member.End, r.End)})
	}
	return result
}

// Count returns the number of sequences in s.
func (s SequenceSet) Count() uint64 {
	var count uint64
	for _, r := range s {
		count += r.Len()
	}
	return count
}

// findOverlap returns the indexes [first, last) of the ranges that share a sequence with r.
func (s SequenceSet) findOverlap(r SequenceRange) (first, last int) {
	if r.Len() == 0 {
		return 0, 0
	}
	first = sort.Search(len(s), func(i int) bool { return s[i].End > r.Start })
	last = first
	for last < len(s) && s[last].Start < r.End {
		last++
	}
	return first, last
}
